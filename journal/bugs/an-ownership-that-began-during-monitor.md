# An ownership that began during `Monitor`

After a recovery, `Monitor` compares each label that the device knew with its copy. It listed the owned labels as it began, and the contacts near its end.
A first update that ran in between made a contact an owned label, which was then in neither list. `Monitor` succeeded without the caveat for a lost key.
The label stayed marked, so the next call did tell of it.

Seed 910096 of the search for false alarms showed this in about two runs of three, since the two calls race. A label now counts as a contact unless it was owned when the call began.
That only adds a lookup, which is judged like any other. We tried five fixed orders of the two calls and none met the gap, so the test plays the seed eight times.
