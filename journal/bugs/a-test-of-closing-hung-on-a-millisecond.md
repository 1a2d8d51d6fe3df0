# A test of closing hung on a millisecond

`TestLookupServersCloseOwnersAndFetchOnlyWhatTheyLack` failed after a change that only added a task to the lookup server. We then ran it without that change on 70 seeds, and it failed on 9.

It expects an owner's first version to be within the past's 48 distinguished entries. Its window was exactly eight periods, so a millisecond of jitter decided whether every fourth entry was distinguished or every eighth.
With enough of the former, the past did not reach that far, and the server rightly fetched the paths from a replica.

The test's window is now 8.5 s, so its premise always holds. Its seed and all that it requires are unchanged, and it passed on the same 70 seeds.
