package proxy

import (
	"context"
	"io"
	"net/http"

	"github.com/nalora/nalora/internal/sdk/jsonview"
)

// proofVerificationPattern is the one POST request that only reads, and whose body can be large.
const proofVerificationPattern = "POST /v1/proofs/verify"

func (s *server) handleProofExport(ctx context.Context, request *http.Request) (status int, body any, err error) {
	id, err := readPathID(request)
	if err != nil {
		return 0, nil, err
	}
	proof, err := s.Account.ExportProof(ctx, id)
	if err != nil {
		return 0, nil, err
	}
	return http.StatusOK, jsonview.NewProof(proof), nil
}

func (s *server) handleProofVerification(ctx context.Context, request *http.Request) (status int, body any, err error) {
	file, _ := io.ReadAll(request.Body) // admitRequest has buffered it.
	proof, payment, err := jsonview.ParseProof(file, s.Client.GetNetwork().Genesis)
	if err != nil {
		return 0, nil, &requestError{status: http.StatusBadRequest, code: "invalid_proof", error: err}
	}
	_, err = s.Client.VerifyProof(ctx, proof)
	return http.StatusOK, payment, err
}
