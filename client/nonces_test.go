package client

import (
	"testing"

	"github.com/nalora/nalora/protocol/codec/codectest"
)

func FuzzNonceCounter(f *testing.F) { codectest.Fuzz(f, new(nonceCounter(7))) }
