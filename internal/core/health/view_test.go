package health

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestViewSurvivesAReaderOfFloats(t *testing.T) {
	for view, expected := range map[View]string{7: "7", 1<<53 - 1: "9007199254740991", 1<<53 + 1: `"9007199254740993"`} {
		encoded, err := json.Marshal(view)
		require.NoError(t, err)
		assert.Equal(t, expected, string(encoded))
		var decoded View
		require.NoError(t, json.Unmarshal(encoded, &decoded))
		assert.Equal(t, view, decoded)
	}
	var position Position
	require.NoError(t, json.Unmarshal([]byte(`{"epoch":2,"view":9007199254740993}`), &position))
	encoded, err := json.Marshal(position)
	require.NoError(t, err)
	assert.JSONEq(t, `{"epoch":2,"view":"9007199254740993"}`, string(encoded))
	assert.Error(t, json.Unmarshal([]byte(`"x"`), new(View)))
}
