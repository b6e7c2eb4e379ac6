package health

import (
	"encoding/json"
	"strconv"
)

// maxExactFloat is the largest integer that a float64 tells from its successor.
const maxExactFloat = 1<<53 - 1

// View is a view of consensus. Its JSON form is a number, or a decimal string where a reader of floats would round it, as after a
// restart ceremony.
type View uint64

// MarshalJSON implements json.Marshaler.
func (v View) MarshalJSON() ([]byte, error) {
	if v > maxExactFloat {
		return json.Marshal(strconv.FormatUint(uint64(v), 10))
	}
	return json.Marshal(uint64(v))
}

// UnmarshalJSON implements json.Unmarshaler.
func (v *View) UnmarshalJSON(encoded []byte) error {
	var number json.Number // It accepts both forms.
	if err := json.Unmarshal(encoded, &number); err != nil {
		return err
	}
	parsed, err := strconv.ParseUint(number.String(), 10, 64)
	*v = View(parsed)
	return err
}

// positionJSON is the JSON form of a Position.
type positionJSON struct {
	Epoch uint64 `json:"epoch"`
	View  View   `json:"view"`
}

// MarshalJSON implements json.Marshaler.
func (p Position) MarshalJSON() ([]byte, error) {
	return json.Marshal(positionJSON{p.Epoch, View(p.View)})
}

// UnmarshalJSON implements json.Unmarshaler.
func (p *Position) UnmarshalJSON(encoded []byte) error {
	var decoded positionJSON
	err := json.Unmarshal(encoded, &decoded)
	*p = Position{decoded.Epoch, uint64(decoded.View)}
	return err
}
