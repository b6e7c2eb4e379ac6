//go:build !linux

package validator

import "time"

// readCreationTime implements replica.Config.ReadCreationTime. A copy is detected only on Linux.
func readCreationTime(string) time.Time { return time.Time{} }
