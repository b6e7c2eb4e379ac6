package benchmark

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/nalora/nalora/internal/config/configfile"
)

// ReadFile reads and validates a scenario file. Each override has the form "load.rate=30000" or
// "fault.0.disk=empty". Errors name the key.
func ReadFile(path string, overrides []string) (*Scenario, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read scenario: %w", err)
	}
	s, err := Parse(text, overrides)
	if err != nil {
		return nil, fmt.Errorf("scenario %s: %w", path, err)
	}
	s.Path = path
	configfile.ResolvePaths(path, append(s.ListPrograms(), &s.Load.Trace)...)
	return s, nil
}

// Parse is ReadFile for text in memory. It leaves the paths as written.
func Parse(text []byte, overrides []string) (*Scenario, error) {
	text = bytes.TrimPrefix(text, []byte("\ufeff"))
	s := newDefaultScenario()
	if err := decodeStrict(text, s); err != nil {
		return nil, err
	}
	for _, override := range overrides {
		var err error
		if text, err = applyOverride(text, override); err == nil {
			s = newDefaultScenario()
			err = decodeStrict(text, s)
		}
		if err != nil {
			return nil, fmt.Errorf("override %q: %w", override, err)
		}
	}
	s.Overrides = overrides
	s.applyDefaults()
	if err := s.validate(); err != nil {
		return nil, err
	}
	s.divideStaggeredFaults()
	s.addCrashTrials()
	if err := s.validate(); err != nil { // The trials can exceed the limits on the duration and the rows.
		return nil, err
	}
	return s, nil
}

func decodeStrict(text []byte, target any) error {
	err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(target)
	if unknown, isUnknown := errors.AsType[*toml.StrictMissingError](err); isUnknown {
		line, _ := unknown.Errors[0].Position()
		return fmt.Errorf("line %d: unknown key %s", line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	if invalid, isInvalid := errors.AsType[*toml.DecodeError](err); isInvalid {
		line, _ := invalid.Position()
		return fmt.Errorf("line %d: %s: %w", line, strings.Join(invalid.Key(), "."), err)
	}
	return err
}

func applyOverride(text []byte, override string) ([]byte, error) {
	key, valueText, hasValue := strings.Cut(override, "=")
	if !hasValue {
		return nil, errors.New("expected KEY=VALUE")
	}
	var parsed struct{ Value any }
	if toml.Unmarshal([]byte("Value = "+valueText), &parsed) != nil {
		parsed.Value = valueText // Strings need no quotes on a command line.
	}
	document := map[string]any{}
	if err := toml.Unmarshal(text, &document); err != nil {
		return nil, err
	}
	parts := strings.Split(key, ".")
	var container any = document
	for _, part := range parts[:len(parts)-1] {
		switch typed := container.(type) {
		case map[string]any:
			if typed[part] == nil {
				typed[part] = map[string]any{}
			}
			container = typed[part]
		case []any:
			index, err := strconv.Atoi(part)
			if err != nil || index < 0 || index >= len(typed) {
				return nil, fmt.Errorf("%q is not an index below %d", part, len(typed))
			}
			container = typed[index]
		}
	}
	table, isTable := container.(map[string]any)
	if !isTable {
		return nil, fmt.Errorf("%s is not a key of a table", key)
	}
	table[parts[len(parts)-1]] = parsed.Value
	return toml.Marshal(document)
}
