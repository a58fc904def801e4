# Postings and layouts of the cell index

**Problem.** A passage of the mixed corpus has about 96 terms, and a replica may take 256 bytes a passage in all. A search needs two things from a
term: the tiles that have it, and its rows in a few of those. A term that the model believes rare may be in half of the corpus, so neither may cost
time per row.

## The format

Of a row's 96 postings, 16 are alone in their tile, 8.5 in a pair, and 10 in a set of three or four. Sizes are for 5 million rows:

| Format | Layout, bytes a row |
|---|---|
| A byte for a single row and a 64-bit mask for more; slot lists up to 48; five keys a bucket; 16 axes | 203 |
| Two rows packed in 16 bits and up to five in 32; slot lists up to 96; six keys a bucket | 156 |
| Similar cells in one partition | 154 |

Of the 154 bytes, the lists take about 109, the hash table 11, coordinates 16, the fingerprint 8, and the maps between rows and slots 8.

I first estimated 110 bytes for the first format, from a guess that the rows of a tile share most of their terms. They share few, because tiles
follow the coordinates alone. A 64-bit mask for every tile with the term would have taken over 210 bytes for the masks alone.

## CRoaring

`experiments/postings/compare_roaring.cpp` builds a run-optimized CRoaring 4.7 bitmap for each list of every fifth partition. It then finds the
tiles that have the term, and its rows in eight of them, one list at a time from cold memory and without prefetching. One run:

| | Own lists | CRoaring |
|---|---|---|
| Bytes a row, without the hash table | 109 | 163 serialized, and more in memory |
| 1 to 15 postings in the partition, ns | 264 | 1,151 |
| 16 to 255 | 511 | 1,320 |
| 256 to 4,095 | 787 | 3,598 |
| 4,096 or more | 1,185 | 30,266 |

CRoaring has no summary by tile, so through its public interface a list is read whole. A second bitmap of tiles for each term would fix that, and
take still more memory. That variant was not built. To repeat the run, compile the file with `-Isrc`, and link it with CRoaring and the libraries
of `search_benchmark`.

## No second copy of the vectors

Encoded vectors take 137 bytes a row, so keeping them beside the postings would exceed the budget. A layout therefore holds the only copy, and:

- A merge reads the old postings term by term, and maps old slots to new ones.
- Compaction first encodes the vectors of up to eight segments again from the layouts. Moving rows in the order of partitions would have been
  simpler, but would have broken up the runs of equal metadata.
- A damaged partition cannot be rebuilt from memory. Its rows are reported, and repaired from the disk like drifted ones.
- Comparing an encoded vector costs about 0.5 µs, so new rows get a layout from 64 on, and that flush never waits for a merge.

The layout builds in about 7 µs of processor time a row, or 5 s for 5 million rows on eight cores.
[layout-building.md](layout-building.md) has the later work on that.

## The scrub

The first version looked up all of a row's postings, which cost 0.3 cores a node. A checksum now covers each partition whole, and the row check looks
up four terms that change from call to call. The checksum finds damage, and the sample finds a posting that was never written.
