# `erase` and `import` rewound standard input

**Class 1** (tools/03). Found by the tester of the operator's tools, a model.

**How it showed.** A script read the first line of a file and left the rest to `erase --file -`, which erased the first line's account too.

**Cause.** To learn whether its input could be read twice, the command sought to its start.

**Fix.** It asks for the offset, and reads in place only from zero. Anything else is spooled, as a pipe is.

**Test.** The end of `erase_sealed.txtar`. **Cost.** A copy of the input in that rare case.
