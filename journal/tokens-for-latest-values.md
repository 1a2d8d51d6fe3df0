# Tokens for latest values

Anyone who could look a label up could read its earlier values, which matters once a phone number passes to someone else.

The only request that shows a token an earlier value of another's label is a search for a fixed version. Owners' requests need that label's token, and a contact's monitoring shows no value.
So one case in `authorise` forbids that search, and servers and edges share it. The refusal does not depend on whether the label or the version exists.

A claim would have been the natural form, beside `lookup_labels`. But 0.5.0 ignores a claim that it does not know, and would show everything. It refuses a token with no scope that it knows, so the limit is a scope, `lookup-latest`.
An owner's token still passes there unlimited, so the manual says to upgrade first. The scope limits a token that also has `lookup`, since an issuer may add that one to all.

An owner must read its label's past to monitor it, so the number's new holder sees the earlier values unless they are erased.
A contact's phone asks for a fixed version by itself in one case: after a recovery, to compare the copy with what it knew. A refusal leaves its doubt standing, so the limit can add a warning and cannot hide one.
That it hides none is by reading. The false warning is [a known issue](bugs/seven-leads-found-by-reading.md), with a test.
