# A receipt needed a later `public.json`

The tester of apps, a model, could not verify a receipt with the file that the app had shipped (apps/17), since that lacked the successor's configuration.
A seal names its successor by the hash of that configuration, so the receipt's folder now carries it, with no new trust. The retiring log must still be in the verifier's file.
`TestALogsLastCellGoesOnlyOnceItsArchiveIsPublished` verifies with such a file.

**Cost.** A receipt's folder has one more configuration.
