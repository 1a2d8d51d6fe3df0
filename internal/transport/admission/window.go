package admission

// Window returns how many lookups a caller should have in progress, or zero for no limit.
// The gate measures no caller's service, so it sets none.
func (*Scheduler) Window(*Account) int { return 0 }
