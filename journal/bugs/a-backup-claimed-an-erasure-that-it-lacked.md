# A backup claimed an erasure that it lacked

A backup keeps a partition's copy while the partition's sum of erasures is the one that it was copied with. Each label was counted on its first page.

A label may span pages, and another replica may send the next one. Say that the label is erased after the backup's head, that its first page comes from a replica which has the erasure,
and that the next comes from one which has yet to get it. The copy then held the later versions' values under a sum that said they were gone. No later run replaced it,
until another erasure in the partition or its 64th layer. A review found this by asking which of the argument's steps assume one donor.

Each page now counts the label's lost values before both of its ends. Where two pages meet, their counts cancel only if both replicas had the same erasures. So a copy from one state has the sum that
it had before, and a mixed one has a sum that no state has, which makes the next run copy it whole. The format is unchanged.

`TestAnExportThatHoldsErasedValuesDoesNotClaimTheirErasure` fails without the change.
