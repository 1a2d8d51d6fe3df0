# A colleague's `archive/` took the published one back

runbook/01, class 2, found by the tester of the runbook, a model. Release 0.4.0 has the same code.

**How it showed.** One operator changed the URLs, and gave another the new `config/`, as the manual says. The second ran `retire` and published `archive/` as told. That put back the `addresses.json` of the day on which he had got his folder, and new installations
dialled dead addresses. After `rotate`, a folder from between two recoveries put back the first notice in the same way. `notice trust` and `recover` also saved an old `public.json` again, with its dropped authority, and said to ship it.

**Cause.** A folder counts as current by its `config/` alone. Only `init` and `rotate` made the published files from that, and they left the notice out.

**Fix.** Each command that says to publish or ship first holds those files to the manifest.

- `public.json` is made again. The one thing in it that needs the secrets, the key of the lists, never changes.
- A notice is replaced by a later one, or by itself with more signatures. None is added where there is none, since it must follow its logs' archives.
- A list that says anything else than the manifest, under an earlier revision, is removed. The published one then stays, and the next `init` writes another.

**Why that loses nothing.** The list is made from the manifest and the secrets. An earlier notice is in the manifest too, and the later one ends every log that it did. A file that is ahead of the manifest, as after a `recover` that was cut short, is left alone.

**What lost.** A refusal would hold up a recovery for a file that only the secrets can make. Going by the revision alone would remove a good list after each `notice trust`, which makes a revision and no list.

**A folder with no `public.json`.** The same tester found that a recovery from `config/` alone ended with only that file's name, after it had recorded its notice. Any old copy now serves, so the message says to fetch one and repeat the command
(`TestAFolderWithOnlyConfigIsToldWhatItNeeds`). We write none without the key of the lists, since an app that shipped it could never follow a change of address.

**Two holes in that fix,** both class 2, were shown by its tester, a model.

- room/01. A list was kept if it said the same as the manifest, but phones order lists by revision. After a change and its undoing, the colleague's list was published and ignored, and new installations dialled the address between.
  The manifest now records the revision that last changed the list, as `listed`, and an earlier list goes. We looked for a rule with no new field, and found none: a run of several changes to the recovery alone leaves no trace of the last `init`.
  An earlier release's `init` records no change and drops the field, so there the content alone decides (`TestAColleaguesListIsOutdatedByAChangeThatWasTakenBack`).
- room/02. "Any old copy" was wrong. That of 0.2.0 has no key, and another directory's has the wrong one. Both are refused, with the way on (`TestAPublicFileIsNotRenewedFromOneThatLacksThisDirectorysAddressKey`).
  A directory of 0.2.0 has no other file, so one with no key serves while no archive is set, where a list could be read. Our first rule asked instead whether this release had run `init`, and the next tester passed it with an `init` of 0.4.0 (office/01).

**Review** of 21bcb61a and c76c214a, by a model that wrote neither: both are sound. Releases 0.1.0 and 0.2.0 have no `archive` setting, and every later `init` writes the key. So the refusal never meets a directory that has no keyed file, and `client.Open` refuses
the keyless file that it lets pass. An `init` that is cut short keeps `listed`, since the secrets hold the whole manifest. Of four planted faults, three failed a test. The fourth counted `listed` in the digest that 0.4.0 can reproduce, and `TestAnInitOfTheLastReleaseThatChangesNothingIsNoFork` now catches it.

**What is left.** Whoever publishes with no command before it, or deletes what his own folder lacks, is not stopped. The manual says not to delete.

**Tests.** `TestAColleaguesFolderPublishesNoEarlierAddresses`, `TestAColleaguesFolderPublishesNoEarlierNotice`, `TestAListOfTheLastReleaseStaysWhileItIsTheLatest` and the script `retire`.

**Cost.** Three small files are read. Not measured.
