// Package configfile reads and writes TOML and JSON files. It knows no node settings, so the SDK can link it.
package configfile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/nalora/nalora/internal/storage/atomicfile"
)

// DecodeFile parses the TOML file at path into target. It refuses unknown keys, and its errors name
// the file, line and key.
func DecodeFile(path string, target any) error {
	data, err := ReadText(path)
	if err != nil {
		return err
	}
	return decodeTOML(path, data, target)
}

// DecodeVersionedFile is DecodeFile for a target with the key version, which the file can omit. It checks
// that key first, so that a newer file is not reported as having an unknown key.
func DecodeVersionedFile(path string, expectedVersion int, target any) error {
	data, err := ReadText(path)
	if err != nil {
		return err
	}
	header := struct{ Version int }{expectedVersion}
	if toml.Unmarshal(data, &header) == nil && header.Version != expectedVersion {
		return fmt.Errorf(`%s: key "version": unsupported version %d, expected %d`, path, header.Version, expectedVersion)
	}
	return decodeTOML(path, data, target)
}

func decodeTOML(path string, data []byte, target any) error {
	err := toml.NewDecoder(bytes.NewReader(data)).DisallowUnknownFields().Decode(target)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		return fmt.Errorf("%s:%d: unknown key %q", path, line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	if invalid, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := invalid.Position()
		if key := strings.Join(invalid.Key(), "."); key != "" {
			return fmt.Errorf("%s:%d: key %q: %w", path, line, key, err)
		}
		return fmt.Errorf("%s:%d: %w", path, line, err)
	}
	var document map[string]any
	if err = cmp.Or(err, toml.Unmarshal(data, &document)); err == nil {
		err = checkAmbiguity("", document)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// checkAmbiguity fails if value, that of key, has a time that depends on the local time zone, or two keys that
// differ only in case, which the decoder takes for one.
func checkAmbiguity(key string, value any) (err error) {
	switch value := value.(type) {
	case toml.LocalDate, toml.LocalDateTime, toml.LocalTime:
		return fmt.Errorf("key %q: %s has no offset, expected a time such as 2027-03-01T00:00:00Z", key, value)
	case []any:
		for _, element := range value {
			err = cmp.Or(err, checkAmbiguity(key, element))
		}
	case map[string]any:
		spellings := map[string]string{}
		for _, name := range slices.Sorted(maps.Keys(value)) {
			if other, isRepeated := spellings[strings.ToLower(name)]; isRepeated {
				return fmt.Errorf("key %q repeats key %q", other, name)
			}
			spellings[strings.ToLower(name)], err = name, cmp.Or(err, checkAmbiguity(name, value[name]))
		}
	}
	return err
}

// EncodeFile atomically replaces the file at path with value as TOML.
func EncodeFile(path string, value any) error {
	data, err := toml.Marshal(value)
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return atomicfile.WriteBytes(atomicfile.ResolveLinks(path), data, 0o644)
}

// ResolvePaths makes each non-empty relative path relative to the directory of the file at filePath.
func ResolvePaths(filePath string, paths ...*string) {
	for _, path := range paths {
		if *path != "" && !filepath.IsAbs(*path) {
			*path = filepath.Join(filepath.Dir(filePath), *path)
		}
	}
}
