# Recording a receipt again spoiled its evidence

Class 3. Found by the tools tester, a model (tools/07).

A repeated `receipt record` put each of the registrar's files into the published folder, and checked them afterwards. So one wrong answer replaced good evidence, which cannot be made again once the log is gone.

The files now go to a subfolder, and are moved in once they have passed the check and the receipt is the recorded one. `TestWrongEvidenceReplacesNoGoodFolder` shows it. A repeat needs room for two copies.
