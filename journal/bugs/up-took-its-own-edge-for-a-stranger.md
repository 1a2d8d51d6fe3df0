# `up` took its own edge for a stranger

The tester of upgrades, a model, killed every node of a trial cluster and left its edge running (upgrade/05). `up` found that edge's port taken, moved every port, and waited for ever.
It now stops the edges of a stopped cluster first, which costs their restart. `TestUpKeepsThePortsIfOnlyAnEdgeIsRunning` shows it, and the case passes.
