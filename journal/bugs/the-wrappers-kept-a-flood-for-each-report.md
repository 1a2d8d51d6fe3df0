# The JavaScript and JVM wrappers kept a thief's flood once for each report

**Found** by the clients' tester, a model. After one flood of 24 MiB, each `monitor` took 24 MiB more: 2.3 GiB after 60 calls in Node.js, and 2.5 GiB after 100 on a JVM.

**Cause.** Each report has its own copy of the changes. The WebAssembly side kept whole reports until one was acknowledged. On a JVM, a report lives until its
tiny proxy is collected, and the collector does not see Go's memory.

**Fix.** The WebAssembly side keeps only what acknowledges a report. The mobile wrapper's reports share equal values, which is safe since the binding copies each one that the app reads.

**Not chosen:** sharing the state's own bytes in package client. A Go app that changed a report would then change the stored state.

**Test.** `TestKeptReportsHoldAFloodAtMostOnce`. With the fixes taken out, its 40 reports held 184 and 92 MiB.

**Cost.** A comparison of the values in each call on a phone. If a thief goes on writing, each value that a JVM has fetched still stays, once, until its reports are collected.
