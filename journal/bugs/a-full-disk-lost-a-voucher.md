# A full disk lost a voucher

The tools' tester, a model, ran `status` on a full disk, and a new log then needed `vouch`. The voucher was deleted, and not sent because its stamp could not be marked as spent.
That mark only lets other folders vouch sooner, so the voucher is now sent without it. `TestAVoucherIsStillSentIfNothingCanBeSaved` shows it.
