# A specification and a generated reference

**Question:** how do we keep a list of every option, and a description of the protocol, true while the code changes?

## The reference

The manual listed flags, settings, metrics and alerts by hand, in five pages. Its table of settings lacked `move_lease` and the
registrar's `url`. Many flags had descriptions such as "in each log", which mean nothing in a table.

`make reference` now writes `docs/reference.md`, and a test of 0.3 s fails while the page is stale. Commands come from the command
tree, settings from the comments of the structs that TOML decodes into, and alerts from `deploy/alerts.yml`, which now has each remedy.

Metrics were the only choice. We did not build the two options that lost.

| Option | For | Against |
| --- | --- | --- |
| Scrape a running cluster | It needs no knowledge of the source. | The test that starts every role is in a package that takes 35 s. A vector is invisible until it is used. |
| Declare all metrics in one table | The generator is trivial. | It changes every file that defines one, on the day of a release, and parts each definition from its use. |
| **Read the source** | It is quick, and changes only the sequencer's table of gauges. | It understands only constants, sums of strings, and helpers with a parameter named `help`. |

The last weakness is checked: the status package's cluster test requires that a real cluster serves every metric on the page, and that
the page has every metric that the cluster serves, with its type.

## The specification

`docs/extensions.md` had 14,300 words, ordered by when each extension was added. The new page is ordered by what a second client
must do: encodings, operations, duties, and then what it may skip. The short form and the pipeline went to `api/README.md` nearly
unchanged, since they alter no verified byte. Counted by `wc`, the two have 11,800 and 3,000 words, so the total did not fall.

We expected to cut only. But reading the client beside the old page showed rules that it applies and the page lacked:

- A refusal as `invalid`, `not-found` or `erased`, of a request that states only what the log has proven, is misbehaviour.
- A commitment that a fixed-version search sends without proof must be proven before it is monitored.
- A value's kind must fit its label, a tombstone must name a log, and a log must not name itself or an earlier one.
- A `final` record that is 90 days late, or missing at the successor's seal, is misbehaviour. Only the security page said so.
- A client must poll for a notice even while its calls succeed, and must make the anonymous comparison.
- The format of `public.json`, the reason `not-held`, the rules for a cohort's name, and the upper limit of an RSA key.

The existing vectors stopped at `kt`, so nothing covered the rules between logs. `client/testdata/vectors` now has eight transcripts, which
a test replays against a new client that has no log behind it. They pin the client's requests too: a change to those needs `-write-vectors`.

One wrong guess: we expected a lookup to raise the alarm when the successor records a wrong final head. It does not if the label has a
tombstone, because the tombstone alone leads to the successor. Monitoring raises the alarm, and the transcript says so.

No second client has been written from the page. Receipts, the list of addresses, auditors and cut responses have no vectors.

## Private words

A bundle is now only `public.json`, and a trail only a cached path, whose name stays because metrics carry it. We renamed by text, which
went wrong three times before anything landed: the chart's mount path `/bundle`, a third kind of bundle in `consensus`, and "trail" as a verb.
Listing every changed string literal and every changed line outside Go is the check to repeat. The comments that began "is that of" or
"is for" are rewritten, except in `admission`, `relay` and `testing/fleet`.
