package simulation

import (
	"testing"

	"github.com/nalora/nalora/protocol/signature"
)

func TestMain(m *testing.M) {
	signature.EnableCache()
	m.Run()
}
