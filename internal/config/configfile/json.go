package configfile

import (
	"bytes"
	"encoding/json"
	"fmt"

	"github.com/nalora/nalora/internal/storage/atomicfile"
)

// DecodeJSONFile parses the JSON object at path into target, which must have a field named version. It
// refuses unknown fields, and any version other than expectedVersion.
func DecodeJSONFile(path string, expectedVersion int, target any) error {
	data, err := ReadText(path)
	if err != nil {
		return err
	}
	var header struct{ Version int }
	if err := json.Unmarshal(data, &header); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if header.Version != expectedVersion {
		return fmt.Errorf("%s: unsupported version %d, expected %d", path, header.Version, expectedVersion)
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(target); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// EncodeJSONFile atomically replaces the file at path with value as indented JSON.
func EncodeJSONFile(path string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return atomicfile.WriteBytes(atomicfile.ResolveLinks(path), append(data, '\n'), 0o644)
}
