package webhook

import (
	"testing"

	"github.com/nalora/nalora/internal/storage/sampletest"
)

func TestCursorOfVersion5Decodes(t *testing.T) {
	sampletest.RequireEncoding(t, "cursor-v1.bin", &cursor{sequence: 1042})
}
