package api

import (
	"strings"
	"time"
)

// GetRetryAfter returns the delay after which the request may succeed, or 0 if the cause is not transient.
func (x *Refusal) GetRetryAfter() time.Duration {
	return time.Duration(x.GetRetryAfterMs()) * time.Millisecond
}

// FormatName returns the code in lower case without its prefix, such as "unknown_sender".
func (x RefusalCode) FormatName() string {
	return strings.ToLower(strings.TrimPrefix(x.String(), "REFUSAL_CODE_"))
}
