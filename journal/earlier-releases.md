# Opening what each release stored

The tests open fixtures, and the rolling upgrade starts from 0.4.0 alone. So we also made whole folders with each released program, and finished their story with today's.

**Method.** Each of c9b4638, d9fb3b8, dd8c410 and 155f384 ran `up`, saved twelve accounts from twelve devices, erased one more, and enrolled a cohort. It then stopped at one of four stages: before the move, half way, sealed, or retired.
Today's program ran `fsck` and `up` on the same folder, with the same devices' states, and took it on to the retirement. Every label was looked up at each stage by a contact, and at the end by a sleeper and a new device. Every owner ran `Monitor`, and the erased value had to stay gone.
Four more runs went back to 155f384 after the upgrade, saved an update there, and came forward again.

**Result.** All sixteen upgrades pass, last on 4bec7da. Folders of 0.1.0 and 0.2.0 need `--vouch` once and `cohort freeze --cohorts`, and their receipts must be recorded again before `receipt verify` passes. The changelog says all three.

Three of the four runs that went back failed, which showed [a bug](bugs/an-earlier-init-looked-like-a-fork.md). They pass now. The fourth had passed only because a retired log needs no further command that checks the revision.
