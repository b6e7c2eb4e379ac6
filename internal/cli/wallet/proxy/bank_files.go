package proxy

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/nalora/nalora/bankfile"
	"github.com/nalora/nalora/internal/sdk/statement"
)

const (
	payoutPattern = "POST /v1/payouts"
	// messageUploadTimeout replaces the server's read timeout, which is for small bodies.
	messageUploadTimeout = 10 * time.Minute
)

// parsePayOptions reads the parameters that have the names of the flags of `nalora pay`.
func parsePayOptions(request *http.Request) (options bankfile.PayOptions, _ error) {
	flags := map[string]*bool{
		"yes": &options.AcceptsUnreadyRecipients, "omit_long_remittance": &options.OmitsLongRemittance, "pay_early": &options.PaysEarly,
		"allow_duplicates": &options.AllowsDuplicates, "retry_rejected": &options.RetriesRejected, "withdraw": &options.Withdraws,
		"dry_run": &options.IsDryRun,
	}
	var maxFee, duplicateDays uint64
	numbers := map[string]*uint64{"total": &options.Total, "max_fee": &maxFee, "duplicate_days": &duplicateDays}
	names := slices.Concat(slices.Sorted(maps.Keys(flags)), slices.Sorted(maps.Keys(numbers)), []string{"ignore_batch"})
	query, err := parseQuery(request, names...)
	for name := range query {
		switch {
		case flags[name] != nil:
			*flags[name], err = parseFlag(query, name)
		case numbers[name] != nil:
			*numbers[name], err = parseAmount(name, jsontext.Value(query.Get(name)))
			if err == nil && *numbers[name] == 0 && name != "max_fee" {
				err = newInvalidRequestError(fmt.Errorf("%s is 0, expected 1 or more", name))
			}
		default:
			options.IgnoredBatchIDs = strings.Split(query.Get(name), ",")
		}
		if err != nil {
			break
		}
	}
	if options.DuplicateDays = int(min(duplicateDays, math.MaxInt32)); query.Has("max_fee") {
		options.MaxFee = &maxFee
	}
	return options, err
}

// handlePayout pays the pain.001 message in the body, which admitRequest has not buffered, and responds with pain.002.
func (s *server) handlePayout(writer http.ResponseWriter, request *http.Request) error {
	options, err := parsePayOptions(request)
	if err != nil {
		return err
	}
	// A batch waits for the account's previous one, so a second message would only take memory.
	if !s.payoutMutex.TryLock() {
		return newOverloadError(writer, errors.New("another message is being paid"))
	}
	defer s.payoutMutex.Unlock()
	if options.Accounts, err = s.ReadAccounts(); err != nil {
		return err
	}
	options.ProgressTimeout = s.Timeout
	_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(messageUploadTimeout)) // Or else the shorter one applies.
	report, err := bankfile.PayMessage(request.Context(), s.Account, request.Body, options)
	if report == nil {
		return err
	}
	writer.Header().Set("Content-Type", contentTypes[statement.FormatCamt053])
	if !report.IsFinal {
		writer.WriteHeader(http.StatusAccepted)
	}
	stream := &streamWriter{ResponseWriter: writer, hasStarted: true}
	return stream.finishStream(report.WriteStatusReport(stream))
}
