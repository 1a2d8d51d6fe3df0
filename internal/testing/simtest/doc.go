// Package simtest runs whole deployments in the simulator: the production sequencers, replicas,
// movers, witnesses and clients, with every signature watched as it is made.
//
// TestSeeds draws a cluster, a workload and faults from each seed. To replay one with its logs:
//
//	go test ./internal/testing/simtest -run TestSeeds -seeds 42 -logs
package simtest
