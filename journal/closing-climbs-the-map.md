# Closing must climb the owner's map

## The problem

[Closing as an owner](owner-close.md) argued one thing: a value that a contact accepted is a value that the owner is told of. From that we
concluded that the owner could drop its own monitoring map, since the descent searches for those versions too. But the map does a second
job. It makes sure that nobody is shown *less* than the owner saved.

A test from outside showed it. The owner saves a key in entry 36. The log leaves it out of entries 37 to 44, shows a contact the revoked key
or an absence, and puts it back. The contact's answer is an old version, which the owner knows well, so the first argument is silent. In a live
log the owner climbs 36, 37, 39 and objects. Closing looks at the distinguished entries 31 and 47, finds counts that differ by one, and
goes no deeper. Whether the log was caught depended on whether it sealed itself before the owner next monitored.

The search for dishonest logs could not find this, because none of its moves put back what it had dropped.

## The argument

Let the owner have verified that entry p holds version v with commitment c. Take any head of more than p entries.

1. Its frontier has exactly one entry f that covers p. That is p or an ancestor to its right.
2. A search for the greatest version inspects the last distinguished entry and each frontier entry after it. To accept a version below v, or
   an absence, it must see a step of v's monitoring ladder missing in every one of them.
3. If f is among them, it is on p's climb, at or below the first distinguished ancestor. The climb shows that ladder whole in f, with c.
   An entry has one prefix root, so one of the two phones rejects a proof.
4. If not, a distinguished entry after p is among them. Closing counts the versions in each of those and requires the ones that the owner knew to be there.

Step 3 is what 0.3.0 lacked. It needs the position p, which only a device that saved the version, or learnt of it by an update, holds.
A version that a device first hears of by closing has no such guarantee from that device. The draft gives none either: there the log
names the position, and can name the entry in which it put the version back. The device that wrote the version is the witness.

On a closing auditor's word the map is still dropped. That auditor has replayed every entry and refuses any removal.

## Options

| Option | Outcome |
| --- | --- |
| Put the map in the request, and the climb in the descent | One proof, with shared entries. But it is a new message, so a new phone needs a second way for servers of 0.3.0. And a lookup server would have to pass the whole closing on, since it holds no entry that is not distinguished. |
| Close only with an empty map, and use `owner-monitor` before | No new message, but replicas then prove every distinguished entry up to the first unknown version. That is the load that closing took off them. |
| **`contact-monitor` for the map, in the same batch** | Chosen. No message changes, and no further round trip. Lookup servers keep the descent, and a replica proves only the climb. |

We weighed these on paper and built only the last. It also removed a case: an owner with an old map entry no longer has to monitor in the draft's
way first. We did not teach lookup servers the climb. Of the entries that it reads, they hold only the last.

`OwnerClose` now leaves the map alone, and `Owner.Closed` requires it to be empty. So a log that refuses the climb and answers the descent
leaves the duty stored and the history open.

## Evidence

`TestClosingCatchesEverySavedVersionThatWasLeftOut` plays every placing of a saved version and of one run of entries that lack it, in a window
of 16. In each, the owner objects exactly if some new contact could be shown the revoked key.

## A comparison is a duty too

The same review found that a failed [search for a fork](../docs/client.md) was forgotten. The size up to which the view was compared had always
been stored, but it was consulted only while the log was open. So a log had only to refuse strangers during the one `Monitor` that closed it.
Now a comparison is owed whenever that size is short of the view's last distinguished or final head, in any log. A retired log's
archive settles it: the files are the same for everyone, are fetched with no token, and retiring proves the view against them.

We first stored a flag for "the last attempt failed". That made a failed call change the state, which an existing test forbids, and it would
not have helped a state that 0.3.0 saved. So on loading, any comparison that is owed is reported as not made, also one that was never tried.

Since a closed log may be dead for good, its comparison could wait out every short budget ahead of the live log. So all comparisons now finish last.
