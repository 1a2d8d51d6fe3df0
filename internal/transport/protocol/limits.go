package protocol

import "time"

// WriteLimit is how long a replica tries to have a write saved. It outlasts an election, and a
// label's time between the fence and its tombstone.
const WriteLimit = 8 * time.Second

// CheckWindow is how many ended epochs a write's check may be behind the open one. Sequencers must all agree on it.
const CheckWindow = 16
