//go:build !linux

package httpserver

import "syscall"

// DeferAccept does nothing, because only Linux has TCP_DEFER_ACCEPT.
func DeferAccept(string, string, syscall.RawConn) error { return nil }

func delayFirstAck(syscall.Conn) error { return nil }
