package jsbridge

import "encoding/json"

func DecodeJSON(text string, target any) error { return json.Unmarshal([]byte(text), target) }
