package health

import (
	"fmt"
	"maps"
	"slices"
)

// Severity is the effect of a condition.
type Severity string

// Severities. SeverityUnready and SeverityError fail the readiness check, and exclude a member from the voting stake.
const (
	SeverityWarning Severity = "warning" // The node still works.
	SeverityStall   Severity = "stall"   // The shard certifies no block. That alone does not make a node unready.
	SeverityUnready Severity = "unready" // The node is waiting for its peers.
	SeverityError   Severity = "error"   // The node does not work until its operator acts.
)

// IsBlocking reports whether a node with a condition of this severity is not ready.
func (s Severity) IsBlocking() bool { return s == SeverityUnready || s == SeverityError }

// Code identifies a kind of condition in the API, the metrics and the documentation.
type Code string

// Condition is one fact that needs an operator's attention.
type Condition struct {
	Code     Code     `json:"code"`
	Severity Severity `json:"severity"`
	Message  string   `json:"message"`
	NextStep string   `json:"next_step"`
}

func (c Condition) String() string { return fmt.Sprintf("%s: %s. %s", c.Code, c.Message, c.NextStep) }

var definitions = map[Code]Condition{}

func defineCode(code Code, severity Severity, message, nextStep string) Code {
	definitions[code] = Condition{Code: code, Severity: severity, Message: message, NextStep: nextStep}
	return code
}

// ListCodes returns all codes of this release, sorted.
func ListCodes() []Code { return slices.Sorted(maps.Keys(definitions)) }

// GetDefinition returns the condition of c without details. It is what other nodes and the public API show.
func (c Code) GetDefinition() Condition {
	if definition, isDefined := definitions[c]; isDefined {
		return definition
	}
	return Condition{
		Code: c, Severity: SeverityWarning, Message: "a condition of another release", NextStep: "Read GET /status on that node.",
	}
}

// NewCondition returns the condition of c with details appended to its message.
func (c Code) NewCondition(detailFormat string, arguments ...any) Condition {
	condition := c.GetDefinition()
	condition.Message += ": " + fmt.Sprintf(detailFormat, arguments...)
	return condition
}

// HasSeverity reports whether one of conditions has one of severities.
func HasSeverity(conditions []Condition, severities ...Severity) bool {
	return slices.ContainsFunc(conditions, func(condition Condition) bool { return slices.Contains(severities, condition.Severity) })
}
