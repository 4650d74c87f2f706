# A check of the default guards, revert and the bulk transfers

An independent tester, a model, read these changes since release 0.6.0 and tried the likeliest faults on the real programs, on four cores of a shared machine.

## Faults

| Fault | Cause | Result |
|---|---|---|
| A removed review returned. With a 0.6.0 origin, `review takedown R17` and then the new `write --ascending-ids` stored it as `0r96-Wwq` | Log format 4 does not relate a text id to its converted form, and the upgrade steps put the new commands in front of old origins | Fixed: `write` and `review add` ask for the log format before a put of a converted text id. `OriginStubTest` |
| The `write` of 0.6.0 refused a valid integer id, if the company's median review came from `review add` | `/v1/admin/new-reviews` now listed median reviews of any id, and 0.6.0 compares the length of every listed id | Fixed: the route lists those only with `any_id=1`. `TakedownTest` |
| The output of `revert` deletes a review that someone put again, with the same value, after it was printed | Preconditions compare values, and only deletions record their version | Open, an expected failure in `RevertTest`. A fix needs a version per record |
| `review takedown` of a review that the mistake has removed fails, and `revert` then restores it | A refused transaction records no takedown | The failure is reported. The moderator's guide now gives the command that records it |
| The commands of 0.6.0 print a refused put's raw reason, which names a header instead of `--allow-reused-id` | They compare the whole reason, which has grown | Left: the outcome and the exit code are right |

Read, but not tried: a restore from mirrors recovers no deletion versions, so the output of a `revert` from before that restore can miss such a takedown.
The new `write` compares a normalized time with a 0.6.0 origin's unnormalized one, and can refuse an older review of the same day.

## Determinism

`experiments/release-replay/run.sh OLD_CHECKOUT NEW_CHECKOUT DIRECTORY` applies 60 seeded logs of 300 entries that rise from format 2 to 4. They mix guarded, unguarded
and unannotated transactions on 15 keys (both forms of integer and text ids, leading zeros, invalid forms), company deletions and repeated ids.
Two thirds of the stores start with bare digests, as after a restore from mirrors. A node restarts five times at random entries, half of them through a checkpoint.

Every outcome kind and manifest hash equalled those of an uninterrupted 0.6.0 node: for the new release alone, and for both orders of alternating releases, so each store
returned to 0.6.0 and was upgraded again. The logs have 37,384 applied transactions and 8,329 refused takedown reversals.
The check can fail: with a removal index that is built only once, the alternating order differed with four seeds. Backup files were not passed between the releases, only checkpoints.

## Removals and revert

Without a terminal, `write` removed nothing for 51 company deletions of two records each, for 50 and one delete with both `--allow-…` options,
or for the `diff` of a dump that was cut off at a line end or within a line. `revert` skipped a review that another credential had deleted after its company's deletion.
After a restart of the origin, its output was refused for a company that was deleted since, and for an integer id whose converted form was.

## Split responses

A mirror with a heap of 256 MiB got 1,800 lookups from as many loopback addresses in 6 s, for responses of up to 150 kB. Each allowed a split, fetched no part and disconnected.

| Observation | Value |
|---|---|
| Responses kept | 800, with 109 of the budget's 116 MB. The others were sent whole |
| Other clients meanwhile | Small lookups and a page of 20 short reviews got 200; the large page got 429 |
| Release | All memory, within 30 s |
| Accounting | The response bytes grew by whole responses, and the monthly count by the bytes sent |

So the mirror survives. Unlike a slow reader's, this memory outlasts the connection, by up to 10 s plus 1 s per 8 KiB.
A part is selected by a random id of 122 bits alone, and no route's handler runs for it, so reading found no way to another client's bytes. A mirror at its monthly cap was not tried.
`Connector` filters the addresses before the race; `ConnectorTest` now checks that with intercepted connections.

## Replaced tests

| Test | Verdict |
|---|---|
| `ShardSourcesTest`: four slow holders | It passes because 12 steps reach a fifth holder, so the remaining fault had no test. An expected failure with eight holders shows it |
| The two deleted tests of release 0.5.0's preconditions | Their code is gone. One also checked the message for adding a reinstated review again; that is restored |
| `WriteApiTest`, and the tests that now pass `--yes`, `--allow-any-value` or an empty guards header | As strict |
| `HttpApiContractTest` | As strict |
| The extension's four tests (read, not run) | As strict. The Firefox test waits 60 s instead of 6, still under the 4 minutes for which the unfixed badge stays |
