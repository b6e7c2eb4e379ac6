package provision_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAmbiguousInventoryIsRefused(t *testing.T) {
	valid := newCeremony(t)
	for time, expectedError := range map[string]string{
		"2030-01-01T00:00:00": "has no offset", "2030-01-01": "has no offset",
		"2030-01-01T00:00:00+02:00\nfee = 10\nFee = 9999": `key "Fee" repeats key "fee"`,
	} {
		c := ceremony{valid.directory, strings.Replace(valid.inventory, "2030-01-01T00:00:00Z", time, 1), valid.allocations}
		_, err := c.generate(t, "output")
		require.ErrorContains(t, err, expectedError)
	}
}
