package service

import (
	"fmt"

	"github.com/nalora/nalora/internal/gateway/apierror"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// decodeRecordQuery returns the query of a GetAccountRequest, or nil, and the scope that the request needs.
func decodeRecordQuery(encoded []byte) (*protocol.RecordQuery, protocol.Scope, error) {
	if len(encoded) == 0 {
		return nil, protocol.ScopeBalance, nil
	}
	query := new(protocol.RecordQuery)
	if err := codec.Decode(encoded, query); err != nil {
		return nil, 0, fmt.Errorf("%w: record_query: %w", apierror.ErrMalformed, err)
	}
	if query.ListsAuthorizations {
		return query, protocol.ScopeHistory, nil
	}
	return query, protocol.ScopeBalance, nil
}
