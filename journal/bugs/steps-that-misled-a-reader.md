# Steps that misled a reader of the manual

We did each job in the rewritten manual as written, with installed programs, on clusters of 9 to 32 processes that `init` and
`node` made, with 2,000 accounts. No answer was wrong, and `diff` or `publish` found every account's value after each repair and recovery.

| Step | What happened | Cure |
| --- | --- | --- |
| Replacing the authority | The steps copied `config/` only to nodes. After `drop`, a publisher with files from before `switch` got only `retry`, and a viewer saw every node as down. | The manual says so. The messages still blame the nodes. |
| Recovering to a third log after `--cancel` | The command refused until `--head` named the old log's latest head. | The manual gives the flags. |
| A notice with one signature of two | `recover` said "1 of the 2 signatures", and then "Signatures: 0". It described the notice from before the signing. | Fixed, and checked by `TestANoticeNeedsTheOfflineKeysOrTheApp`. |
| Signing a notice | Holders were to confirm a log's name, which no notice has. | They confirm its ID and URLs. |
| Resharding | A new replica was `catching-up`, which the wait did not name. `--can-restart` did refuse. | Wait until every replica is ready. |
| `migrate seal --now` | Its help spoke only of a wait. It also skips two refusals. | The help names them. |

## Dead code that `deadcode` does not see

`deadcode -test` found the quantiles and the whole-file scrub of 0.5.0's partition files. It missed three exported methods, which
a count of each identifier's uses with `go/types` found. One was `checked.Writer.Sum`, for which every byte that a store wrote
through a `Writer` went through a CRC that nothing read. We did not measure what removing that gains.

The search for repeated lines found mostly import blocks and declarations of the same shape. The few real repeats are under a
dozen lines each, and we left them.
