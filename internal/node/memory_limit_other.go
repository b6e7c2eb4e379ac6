//go:build !linux

package node

import "errors"

func readDataLimit() (uint64, error) { return 0, errors.ErrUnsupported }
