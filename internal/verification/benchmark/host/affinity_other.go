//go:build !linux

package host

import "errors"

// listAllowedCPUs returns no core, so nothing is pinned on this system.
func listAllowedCPUs() []int { return nil }

func setProcessCPUs(int, []int) error { return errors.ErrUnsupported }
