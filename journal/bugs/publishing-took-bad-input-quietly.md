# Publishing took an empty dump and short hex, and needed a writable folder

**Found** by the tester of publishing in 0.6.0, a model, as three leads. Each test below failed before its fix.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `publish` and `diff --exit-code` exited with 0 on the empty output of a dump that had failed. | Only a bad line could fail the check of a file. | They exit with 1, as `import` does. | `TestAFileThatIsWrongAsAWholeIsRefused` |
| The API saved 16 to 31 hex digits as base64, and so as other bytes. | Only the command judged values together. | A request's values are judged as a file's are. Rows that name their encoding are still saved. | `TestTheStatusIs200OnlyIfEveryRowIsDone` |
| `publish -` failed beside a read-only folder. | It copied its input there. | It falls back on the system's temporary folder. The file has no name either way. | `TestPipedRowsNeedNoWritableFolder` |

A later tester, a model, saw a request with `rows` twice get 200 for the second list alone. That is now a 400, in the same test.

**Cost.** A job that publishes a file of changes must skip an empty one. A lone random value of 12 bytes is taken for hex about once in 25 million, and then needs `value_base64`.
