# What a search costs a gateway, by count

## Problem

A gateway takes 0.27 to 0.41 ms for a mixed search, against a target of 0.13. [winner-check.md](winner-check.md) left open whether the half outside the embedder hides something large.
It does not. **The target was missed again: a search became 2% cheaper, and one with k = 100 3%.**

## Method

GCC builds on an Emerald Rapids virtual machine with a load average of 75 to 230 on 32 cores, where a search took about a third longer than in that entry. One shard had 200,000 passages.
Both gateways ran on the same two cores, and a client replayed the same searches to each in turn, 30 to 120 times. A change is the median ratio of their processor times, and its quartiles
were about 4 points away. All hits were equal to the byte, and none of 300 answers differed from an exhaustive search. No capacity could be measured at that load.
Instructions are Callgrind's, which runs the AVX2 kernel.

## Counts

| For one mixed search, after the changes | 3,000/s | Saturated |
|---|---|---|
| Processor time, µs | 379 | 300 |
| System calls | 9.9 | 5.7 |
| Of these, `epoll_wait`, `recv` and sends to the node | 3.8, 2.7, 0.4 | 1.3, 2.2, 0.1 |
| Context switches | 1.4 | 0.6 |

With AVX2, embedding the query and its 16 hits takes 730,000 instructions, and everything else roughly 300,000 (summed from a Clang build's callers). Saturated, the embedder has 46% of the time, the
kernel 11%, TLS 4%, copies 4% and the allocator 4%. The other 31% are the request's JSON and filter, the answer's JSON, the coordinator, Protobuf, HTTP and routing, of which none exceeds 6%.

**The limit.** A saturated search needs one `recv` and one `send`, and most of the kernel's time is that `send`. So system calls and wake-ups can give 5% at most. A text needs 8,100 AVX2
instructions for its multiplications and their sums, of 42,000. The target of 130 µs is 43% of today's time on this machine. It would need the embedder at that floor (9%), the kernel,
TLS and copies as they are (19%), and all else at less than half. No step of that size was found.

## Steps

| Step in the embedder | AVX2 instructions for each text, of 48,300 |
|---|---|
| The projection takes one half of the sum at a time, with eight accumulators. GCC had also recomputed the matrix's address in each iteration. | -2,200 |
| The row sum multiplies two components as one 16-bit number, and subtracts the odd one afterwards. That spares two of three shifts. | -1,300 |
| A block of axes chooses its own arithmetic. Three saturating axes of 2,056 had forced all cells onto the slow path. The query is projected once for each cell. | -900 |
| Loops without a remainder, counts taken in one pass, a shorter test for the query's words, tables for the word rules | -1,700 |

| Time of a hit, three runs | Change |
|---|---|
| AVX2 | -7%, -9%, -7% |
| AVX-512 | -4%, -3%, -3% |

The steps outside it are below the noise of a timing, so these are the shares that their code had in profiles. Only the first removes its share entirely.

| Step | One shard | 32 groups, with TLS and a key |
|---|---|---|
| A request whose body arrives with its head is authorized once | 0.8% | 1.9% |
| The check for unknown fields lists a message type's fields once | 0.6% | 2.9% |
| OpenSSL's error queue is cleared only if it has an entry | 0.4% | 1.4% |
| Audit lines draw random bytes in blocks, and make two system calls fewer | | About 0.5% |

| Gateway, all steps | Before, µs | After, µs | Median ratio |
|---|---|---|---|
| Mixed at 2,000/s, and at 3,000/s | 452, 380 | 443, 368 | 0.987, 0.977 |
| Mixed, saturated | 356, 309 | 353, 303 | 0.984, 0.982 |
| k = 100, saturated | 1,260, 1,191 | 1,233, 1,142 | 0.965, 0.971 |
| 32 groups at 120/s, without a sample | 2,494, 2,606, 2,516 | 2,418, 2,540, 2,443 | 0.973, 0.979, 0.980 |

These gateways used AVX-512. The later one also had the unrelated commits of half an hour.

## Tried and not kept

| Change | Result |
|---|---|
| AVX-512 gathers for the vocabulary and for the bytes around each word | -1%, 0, +1% in the embedder. I had expected 8% from the instruction count, so those loops probably wait for the L1 cache. With all rows in the L2 cache, a hit is only 21% cheaper. |
| No prefetch of the occurrence counters | +1% to +2% |
| One event loop that verifies its own answers | -21% at 2,000/s and -14% saturated, but it uses one core |
| One event loop and one verifier, on two cores | -5% to -9%. TLS, the audit log and the sample would all stay on that loop, so most gateways would lose capacity. |
| Two loops that hand every answer to a verifier, or none | +2% and -2%, saturated |
| Batches at least 4 ms apart, saturated | 0 |

Link-time optimization was not measured. In a wide cluster, pure acknowledgments were 10% of the packets between a gateway and its nodes, so socket options would save little.

## Refused batch searches

With batch traffic at twice the capacity and `timeout_ms` of 1,000, a gateway on one core sends nearly twice as many refusals as answers. The batch gets 85% of the remaining
capacity only if a refusal costs 7% of a search, or 20 µs. Its `recv` and `send` alone took about that. **So this target was missed too.**

The table has three alternated runs of `bench/scaling/priorities.sh` with a capacity of 3,000/s. The share is noisy, because other programs used that core. The last column is steadier: the
embedder's share of the gateway's time, relative to its share at saturation.

| Version | The batch's share | Time spent on answered searches |
|---|---|---|
| Before | 56%, 42%, 69% | 64%, 62%, 66% |
| **The steps above, and expiry that neither moves the queue nor reads every cancellation** | 60%, 65%, 62% | 67%, 66%, 65% |
| And a refusal at the arrival, before the filter is parsed, if the queue's rate predicts one | 61%, 67%, 58% | 68%, 68%, 70% |

The prediction is a second rule for three points, so it stays in [experiments/gateway](../experiments/gateway). A longer `timeout_ms` avoids the refusals.

## What stands in the way

Nearly half of a search is the check of its hits, whose cost follows from the model. Only a vector that is stored with its text, or a model with fewer steps for each word, would change that.
Both need a new format. Until then, a shard that must answer 12,000 searches a second needs three to five gateway cores.
