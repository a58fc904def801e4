# Guessing how much a node must return, when a document lies on one shard

## Problem

A node with a small share of the shards was asked for fewer than k hits, and for the texts of fewer still. Both guesses assumed that the top k lie on
independent shards. With routing by document they do not: on 455 real contracts, 31% of pasted clauses and 68% of party names have four or more of
their ten hits in one contract, and a filter on one contract always has. Each such search would have needed a second scan and a fetch.

## Options

| Option | Result |
|---|---|
| Ask every node for all k hits | Not built. A prototype of the index measured 592 µs a search instead of 422, on 30 million rows. |
| Let a node scan again by itself if two of its hits share a document | Not built. The hits of a party name cluster on every node, not only on the one that wins, so most of them would scan twice. |
| **Count documents instead of hits** | Chosen. |

Documents are still hashed independently, so the number of winning documents on a node is at most binomial, and the old bound holds for them. A node's
hits end with the first hit of its last permitted document, or with the k-th hit. For plain passages that is the old rule. The node names that
position in its reply, because the gateway cannot tell a cut list from a short one by its length. Texts follow the same rule.

A phrase search's probe must ignore the limit: it concludes from a short result that no candidate is left.

## Result

`test_hits_of_one_document_need_no_second_scan_or_fetch` sends 40 party names and 80 filters on one contract to twelve nodes, and none repeats its
scan. The cost of the new hit set on a large index has not been measured by itself.

## What is left

A node whose best hits cluster reads up to k texts instead of two, although most nodes lose the merge. That matters once most texts are outside the
page cache. A threshold that reaches the nodes before the scan would remove most of those reads.
