# Four leads in recovery and acknowledging

Earlier reviews found these by reading. Three were then shown by a test that failed. The test of `vouch` was written with its fix.

## A fill that is repeated with `--stolen` left an erased value

One folder withdrew an erasure and filled the new log. A second, which had made that erasure, repeated the fill with `--stolen`. That ignores other folders'
withdrawals, so it took the erasure for undisputed and asked nothing. But a copy never replaces one, so the value stayed.

A fill's note lists the withdrawals that it acted on. Those now dispute an erasure as any withdrawal from another folder does, so the repeat asks, and then names `erase`.
A thief can forge such a note, but that only makes a recovery ask. Only the operator's own folder can let a value be copied.

## A log with no witness was restarted behind a recovery

Nothing held such a log closed, so it could save updates between the fill and the notice, and the notice dropped them.

| Option | Verdict |
| --- | --- |
| Step 7 needs named copies unless most witnesses say "closed". | An operator repeats step 5's command line, with the same backup, so this would notice nothing. |
| `vouch` leaves the note of a cancellation by itself. | A colleague would undo a recovery without being told of it. |
| **`vouch` refuses a log that a fill has left, until `recover --cancel`.** | Chosen. Such a log needs the operator's word at every cold start, and the fill has seen its sequencers stopped. |

The fill's note is in its folder and at the new log's replicas before the first copy. `vouch` reads both. It also covers a log whose witnesses were stopped under `--without-witnesses`.
A second reader found that a cancellation lifted the refusal for ever, even once that fill had been published after all. A notice now outranks it.
It does not wait for silent keepers, since that would block the way out of a blackout. So a colleague who vouches from another folder, while every node that has the note is down, is not stopped.
Nor is one who vouches between the fill's last check and its note, or `keyferry up --vouch` in a trial cluster, whose own folders the recovery compares again.

## Repeating a late erasure destroyed later values

The manual's way to make up for an erasure that a fill lacked is to erase its labels again. If an owner had come back, that destroyed the new keys unasked.

| Option | Verdict |
| --- | --- |
| Bring back 0.5.0's conditional erasure. | It spared the same labels, and left their erased copy too, at the price of a write that replicas had to understand. |
| Destroy only the versions before the later one. | It is the full answer, and is not built. Sealed logs' records name whole labels, and no write today destroys a past version under a live one. |
| **`erase` reads first, and refuses with the labels' names.** | Chosen. It changes no server. |

A label is passed without a question only if it has no value now, or all of these hold. The last fill alone lacked the erasure. Each head that it read is no later than the erasure, or the erasure began after the fill.
The label's first version lies between the fill's first and last entries. No log from there on has given it a second value. Any doubt, a silent log included, is a refusal that `--including-later` lifts.
The check destroys nothing, so a mistake in it can only ask needlessly or behave as before. A value that is saved while `erase` runs is destroyed, as by any erasure.

The operator must still choose, for a label that has been saved again, between the later value and the erased one's past version. Every `erase` now reads the record of erasures first, which a keeper that drops packets delays by three seconds.

## A report that was rebuilt from no changes acknowledged every answer

`Report{Changes: r.Changes}` was the zero `Report` when nothing had changed. That stands for every answer, so a background `Monitor` could again end a repeat, and a revoked key came back in the test.

A distinct value for "every answer" would be cleanest. But the manual of 0.5.0 tells short programs to pass the empty report, and without that they meet one conflict for ever.
So `Monitor` now returns no nil list, and a copy of any of its fields is not the zero `Report`, through JSON too. An app that builds its own nil list, or an encoding that drops empty ones, still makes the zero `Report`.
Such an app could never acknowledge a change either, since only the original report can.
