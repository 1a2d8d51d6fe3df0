package host

// Favour does nothing on this system.
func Favour([]byte) {}
