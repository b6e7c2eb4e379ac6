//go:build !linux

package latency

import "syscall"

func useAllLocalPorts(_, _ string, _ syscall.RawConn) error { return nil }
