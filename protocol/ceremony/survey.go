package ceremony

import (
	"fmt"
	"slices"

	"github.com/nalora/nalora/protocol"
)

// Survey lists what may hold a final block that a validator lacks.
type Survey struct {
	// AbsentNodes are the members, candidates and gateways that have not responded, or whose blocks have not arrived.
	AbsentNodes []protocol.PublicKey `json:"absent_nodes,omitempty"`
	// AbsentArchives are the nodes whose archive lists a later block, or has a copy that cannot be listed.
	AbsentArchives []protocol.PublicKey `json:"absent_archives,omitempty"`
}

// CheckSurvey returns an error that names what survey lists and the order does not declare lost.
func (o *Content) CheckSurvey(survey Survey) error {
	awaited := slices.DeleteFunc(slices.Clone(survey.AbsentNodes), func(id protocol.PublicKey) bool {
		return slices.Contains(o.LostNodes, id)
	})
	if len(awaited) > 0 {
		return fmt.Errorf("it waits for the nodes %v, which may hold later final blocks and are not named as lost", awaited)
	}
	if len(survey.AbsentArchives) > 0 && !o.IsArchiveLost {
		return fmt.Errorf("the archive of the nodes %v lists later final blocks or cannot be listed, and is not named as lost",
			survey.AbsentArchives)
	}
	return nil
}
