package failover

import (
	"errors"
	"slices"
	"strings"
)

// endpointsError is the error of a request that several endpoints failed. Its text states each cause once.
type endpointsError struct {
	names  []string
	causes []error
}

func (e *endpointsError) addCause(name string, cause error) {
	e.names = append(e.names, name)
	e.causes = append(e.causes, cause)
}

func (e *endpointsError) Error() string {
	var messages []string
	namesByMessage := map[string][]string{}
	for index, cause := range e.causes {
		message := cause.Error()
		if !slices.Contains(messages, message) {
			messages = append(messages, message)
		}
		namesByMessage[message] = append(namesByMessage[message], e.names[index])
	}
	for index, message := range messages {
		messages[index] = message + " (" + strings.Join(namesByMessage[message], ", ") + ")"
	}
	return strings.Join(messages, "\n")
}

func (e *endpointsError) Unwrap() []error { return e.causes }

// joinWith returns the endpoints' errors, if any, followed by final, which may be nil.
func (e *endpointsError) joinWith(final error) error {
	if len(e.causes) == 0 {
		return final
	}
	return errors.Join(e, final)
}
