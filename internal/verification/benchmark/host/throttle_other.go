//go:build !linux

package host

import "errors"

// RunThrottle needs Linux.
func RunThrottle(int, float64) error { return errors.ErrUnsupported }
