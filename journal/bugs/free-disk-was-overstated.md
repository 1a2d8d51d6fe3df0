# Free disk was overstated 256 times

An outside tester, a model, had a move accepted on a volume that could not hold it (outside/07). `Dir.Free` multiplied by `Bsize`, and Linux counts in `Frsize`. It now uses that, at no cost.
`TestFreeDiskIsCountedInFragments` shows it, and the case passes.
