# A bundle without readable words

## Problem

A format 2 bundle gave away its fitted text twice. Its anchors spell every word and word pair of the vocabulary, because only a text can
make the embedder read a row. And the key of a word of up to eight bytes is a bijection of those bytes, so the keys alone give the words
back. An erased client's name therefore stayed on every node.

## Options

Only the last two were built. The costs of the others are estimates.

| Option | Result |
|---|---|
| Leave out rare words | A name that is in thousands of passages stays, and names would rank worse. |
| A cryptographic key | Every word of every passage pays for it, and 47 bits still confirm each of the 2 × 10^11 strings of eight letters with certainty. |
| Anchors as lists of rows | They would bypass the vocabulary lookup, and probes, witnesses and explanations would need a second kind of input. |
| A nonsense word with the same key for each row | About 5 × 10^10 trials for 32-bit keys, in every fit. |
| Keep 32 bits of a key | Chosen. Inverting a key is then no cheaper than trying words, and about 50 strings of eight letters fit each. One unknown word in 37,000 reads a row of a full vocabulary. |
| A word that spells a key | Chosen. U+FDD0 is a noncharacter, so no document needs it. Anchors stay texts, and pass through the whole pipeline. |

Whoever holds a bundle can still test a guess, since any embedder must treat a known word differently. That also recovers short words by
enumeration, among many false ones. Only a refit without the text removes this.

## Coverage

A pair's key is the sum of two stem keys, so any first literal has a second that completes a known pair. That keeps the anchors for the
rules that end a pair.

The 8,000 row anchors reached every cell in five of six fitted models, and 254 of 256 in the sixth. For a missed cell, matching pursuit adds
rows that point at its center until the text lies in it. A fitted passage of that cell would have been simpler, but its keys would show which
words occurred together.
