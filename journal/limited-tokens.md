# Tokens that limit lookups, but not monitoring

## The problem

Any lookup token showed any user's keys. A messenger that lets users see only their contacts had no way to say so. But a limit that also
stopped monitoring would be a way to hide a forgery: show a false key, then take the label off the victim's list.

## What we chose

The token lists its labels, and only searches are limited. Contact monitoring is open to every token. It returns no value.

That was not enough, as reading the client showed. Until the old log is closed, `Monitor` searches again for each tombstone that it has followed,
to see that no version comes after it. With a list that had since shrunk, such a phone could never have closed the log.

| Option | Why not, or why |
| --- | --- |
| Skip a search that is forbidden | The log could then switch the check off by refusing. |
| A new operation that proves only a tombstone | A new message and verifier for what a search already proves. |
| Have the account service keep old contacts listed | They would see current keys too. |
| Answer an unlisted search only if the answer is a tombstone | Chosen. A tombstone holds nothing of the user's, and the client is unchanged. |

The server that checked the token looks at the finished answer, so one check covers answers that were passed on to another server. To
read the value it needs the draft's form, so a batch with an unlisted search loses the short form. We built none of the other options.

## What it does not hide

Whether a label exists, and how many versions it has, could be learned through contact monitoring, and from a tombstone, until
[requests came to prove an earlier search](bugs/limited-token-counts-versions.md).

The list travels in a header of at most 8 KiB, which is about 170 labels of 20 bytes. A filter would hold more, but its false
positives would be holes in an access rule. A `null` list allows nothing, because that is how Go writes an empty slice.
