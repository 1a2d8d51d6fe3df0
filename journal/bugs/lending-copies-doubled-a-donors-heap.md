# Lending copies doubled a donor's heap

Part of K65, which the store's author, a model, had noted.

**How it showed.** With a copy of each partition under way, a store with a full budget of 25 MB took another 25 MB.

**Cause.** A loan opens its partition a second time, and reads its tails into the heap. Nothing limited the number of loans.

**Fix.** Loans may take a quarter of the budget, or as much as one takes. A further copy is refused as busy, which replicas of 0.6.0 also wait out. No loan waits for another, and an idle one lapses after 15 s.

**Test.** `TestADonorsLoansTakeABoundedShareOfItsMemory` failed without the fix, with four partitions where it now has two. The excess was not shown on real processes.

**Cost.** Fewer copies run side by side from a donor with a full heap and few partitions. A borrower that dies can hold the next up for 15 s. Neither was timed.
