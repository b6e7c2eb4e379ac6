//go:build external

package web_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/nalora/nalora/internal/testnet/knownissue"
)

func TestKnownIssuePastedLinkErasesAmount(t *testing.T) {
	output := runScript(t, "paste_link.js", startDevnet(t, buildProgram(t), "--epoch-duration=24h").pageURL)
	assert.Equal(knownissue.ExpectFailure(t), "100\n", string(output))
}
