// Package knownissue marks the assertions that an open bug is expected to fail.
//
// A test named TestKnownIssue… prepares its case with require and t, and asserts the correct behavior with assert and ExpectFailure(t).
// It fails while the bug exists. scripts/run-known-issues tells that failure from one of the setup.
package knownissue

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// marker is the text that scripts/run-known-issues searches for.
const marker = "KNOWN ISSUE IS PRESENT"

type markedTest struct{ testing.TB }

func (t markedTest) Errorf(format string, arguments ...any) {
	t.Helper()
	t.TB.Errorf(marker+": "+format, arguments...)
}

// ExpectFailure returns the first argument of an assertion that fails because of the known issue.
func ExpectFailure(t testing.TB) assert.TestingT { return markedTest{t} }
