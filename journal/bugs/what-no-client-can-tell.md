# What no client can tell

The rest of N35 and N36, class 1, and of apps/08, class 3. We had listed the first ourselves, and the tester of apps, a model, found the last. They had only been
argued to be unfixable, so each was tried again. Three parts could be mended: [`Replace` and a listed copy](replace-trusted-a-log-that-was-gone.md), and
[`Monitor` early in a move](monitor-needed-a-log-that-nobody-was-sent-to.md).

Each proof below has one shape. A client's result depends only on its stored state, its arguments, its clock and the bytes that it is sent. So if two histories give it the
same of those, or bytes that it cannot tell apart without breaking a hash, it does the same in both. If they call for different results, it is wrong in one. We say which we
chose, and why. Each has a test in `client/limits_test.go` that is expected to fail.

## Equal bytes in one slot

A sends a value and hears nothing. In one history that request fills the slot. In the other it is lost, and B's request with the same bytes fills it. The two leaves differ only in their
openings, which are an HMAC under a key that A lacks. So nothing that the log signs tells them apart. A must call the version its own in both, or another's in both, and the second would
report a user's own key as a possible forgery after every lost reply.

We looked at two changes to the protocol.

- *Ask the log.* A replica knows a repeat by its nonce, so A could store that and send the update again. But the answer is unsigned, and is "another's" for A's own write if a proxy drops the header.
  That is the false "saved nothing" which [this round removed](a-saved-update-was-said-to-have-saved-nothing.md). It cannot be asked once the log is gone, and the stored nonce helps to confirm an erased value.
- *Let the client derive the opening.* A match then proves the version its own. A mismatch proves nothing, since a server of any release so far draws its own, and A cannot know which server took a request
  that got no answer. A mark inside the opening would say so, but one that a random opening bears with chance 2^-k takes k of its 128 bits from the secret that hides the value.

Neither was built. What is left is that both devices are told of a save. The slot holds just what each asked for, on top of the base that each gave.

## `Update` and the same bytes in a log that is gone

A device sleeps through a retirement or a recovery. In one history nobody wrote its label. In the other a device wrote it, and it ended with the bytes that it began with. The archive has only the log tree's hashes, and
the copy is version 0 in both. So `Update` conflicts in both or in neither.

We tried a conflict in both. Two of the client's tests then failed on an honest directory, because every phone that had slept through a retirement was told that another device had written. It would gain nothing: the winner
is the base, byte for byte, so the app would merge and send the same value. So `Update` goes by the value, unless a lookup would flag it as reverted. `Replace` takes the other choice, for an app that wants it.

## An older copy of the whole state

In one history the device is switched off after a copy is made. In the other it goes on, and the copy is later put back. `New` makes no request and is given the same records in both, and must open the first. A request
would not help, since the logs keep nothing about a device, and a log that has forked it would be the one to ask. A counter in a second file goes back with the folder. It takes a counter that the platform protects, which an app's
`Storage` can check in `Load`.

Refusing would not be safer either, since the only way on is a new state, which has forgotten more. `TestAnOlderCopyOfTheStateFindsEachVersionAgain` shows what holds: the copy conflicts before it writes, and reports every later version. It has lost only
the evidence of a lie that the log no longer tells.

## A value that a sealed log left with no tombstone

In one history an honest log runs on, and a slow replica answers from a head that is younger than `max_behind`. P5 allows that answer, and lookups with no leader rest on it. In the other the log is sealed one entry after that head, and
plays the same answer again. The phone has not asked in between, so the bytes are equal, for any further question at that head too. Asking the successor is no help: the phone may not know of one, and it can play an old head as well.

The open test serves the final head itself. A proof of "no seal" with every lookup would stop that, at the price of a second search in each, and the log would move back by one head. `TestAHeadFromBeforeASealPassesOnlyWhileItIsFresh` shows that
lie, and that it ends at `max_behind`. The owner raises the alarm when it closes the log.

## An unconfirmed seal

In one history an honest operator seals with `--now`, or with release 0.2.0, before a distinguished entry names the successor. In the other a dishonest one shows this phone the same seal, and then drops it and runs on. What comes after the seal is
never sent to this phone, so the bytes are equal for good, and only a pin tells them apart.

We tried refusing every answer after such a seal. Four more of the client's tests then failed, each on an honest directory whose phones had no key for any contact until their app shipped a pin. A sealed log signs nothing more, so the operator could not
mend that. Withdrawing `--now` would not help the logs that are already sealed so, which must go on working. So the answer is given, with `Unconfirmed` set and a caveat.

## `Monitor` while an announced successor is down

In one history the successor is down and the old log runs on. In the other the old log has shown a contact a confirmed seal, has dropped it, and the successor refuses the owner. The owner is sent the same bytes. The only trace of the
seal that it will ever meet is the record in the successor, so a `Monitor` that succeeds in the first hides a forged key in the second. We tried it: the search for dishonest logs finds the lie at seed 26, and keeps it as the planted bug
`announced-successor-is-excused`. To succeed for a while only would put off the one sign of the lie by that while.

## A second reading

A model that had written none of the above tried to refute each proof. It found no fix for any of the six that is safe, but three proofs claim more than they show, and two new bugs came of it.

**Equal bytes: not impossible, and not worth its price.** The proof holds for the present wire. An opening that the client derives, with a mark of 32 bits, would tell the two histories apart on new servers, but leaves 96 bits to hide the value.
A nonce inside the envelope would not touch the opening, but it is a new kind of value, which every released client takes for a lie. With either, the loser would get a conflict whose winner is the very value that it asked for. No key is added, kept or lost by the
present answer, and a dishonest log gains nothing by it.

**The same bytes in a log that is gone: the proof was wrong in one case.** "It would gain nothing" fails where the device itself knows better, since the winner of a conflict carries `Reverted`. A device that had looked up the lost value wrote on top of the revived one
with no conflict. That is [now fixed](an-update-built-on-a-key-that-it-knew-revoked.md). For the rest, a conflict in both histories is a refusal with a way on, but it is a wrong answer too: it tells a user with one device that another has written, and the
fault tests' rule `Slot` counts that as a violation. So one history is wrong either way. A copy could take its opening from the last version's, and so prove which version it copies. But devices keep no openings, movers of every release draw their own, and an erased opening must not be recoverable.

**An older copy: it holds.** We also tried to know a copy by its file, through the inode, the time of birth, or a counter in the lock file. A snapshot restores those too. And a new phone that is set up from the old one's folder changes them as a rollback does, so refusing would strand it.

**No tombstone: it holds,** and the lie needs no seal. Any log can play a head from before an update for `max_behind`, and P5 allows that. The value is true as of the time that the answer carries. Refusing the final head alone would make the open test pass and stop no attack.

**An unconfirmed seal: the choice holds, but the bytes are not equal for good.** The phone also asks as a stranger, and a log that runs on must show strangers its later heads. Following that up showed that [the request gave its sender away](an-anonymous-request-told-of-the-seal.md), which is now fixed.
Asking again at every `Monitor` would catch a seal that is dropped later. It was not built: the key has been given by then, and the log can end the asking with an archive, as an honest one does. We looked at three ways to refuse.

| Refuse | Why not |
| --- | --- |
| Always, and withdraw `--now`. The app that brings the refusal can bring the pin too. | A directory that 0.2.0 or `--now` has sealed would lose every key with a new client and its old `public.json`, which has no place for a pin. The `keyferry` command takes none either. |
| Where `public.json` says that the directory makes no such seal | It is sound, but only for directories that are made from now on. It needs a new field and a rule in the sequencers, and takes away the only quick seal. |
| Until the app has acknowledged `CaveatSeal` | The same key is given a moment later, and an honest edge server is refused until its next `Monitor`. |

**An announced successor: it holds.** A grace of one window would cover most outages, but success would then no longer mean that the record had been looked for, and the device would have to store when it last had. Moving the refusal into the report, like `Uncompared`,
would hide it from every app that warns when `Monitor` keeps failing, as the manual tells it to. An excuse is sound in a log whose auditor the app trusts, since that log cannot drop a seal. We left that too, because a phone watches the records even there, in case the auditor colludes.
The present answer costs a retry and no more, since the report is valid.
