package httpserver

// getOpenFileLimit returns the fixed number of handles that a Windows process can have.
func getOpenFileLimit() uint64 { return 1 << 24 }
