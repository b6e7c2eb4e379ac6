package proxy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/nalora/nalora/bankfile"
	"github.com/nalora/nalora/internal/sdk/jsonview"
	"github.com/nalora/nalora/internal/sdk/statement"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
)

// handleBalance responds with status 503 and the last verified balance if the shard is stalled.
func (s *server) handleBalance(ctx context.Context, _ *http.Request) (status int, body any, err error) {
	balance, reserved, err := s.Account.GetBalanceAndReserved(ctx)
	if stale, isStale := errors.AsType[*lightclient.StaleError](err); isStale {
		output := jsonview.NewBalance(stale.Balance, true)
		output.SetReserved(reserved)
		return http.StatusServiceUnavailable, map[string]any{"code": "stale", "error": err.Error(), "last_verified": output}, nil
	} else if err != nil {
		return 0, nil, err
	}
	output := jsonview.NewBalance(balance, false)
	output.SetReserved(reserved)
	return http.StatusOK, output, nil
}

func (s *server) handleTariff(ctx context.Context, _ *http.Request) (status int, body any, err error) {
	tariff, err := s.Client.GetTariff(ctx, s.Account.GetAddress().Shard)
	return http.StatusOK, jsonview.Tariff(tariff), err
}

func (s *server) handleRecipient(ctx context.Context, request *http.Request) (status int, body any, err error) {
	address, err := protocol.ParseAddress(request.PathValue("address"))
	if err == nil {
		err = address.Shard.Validate(len(s.Client.GetNetwork().Genesis.Shards))
	}
	if err != nil {
		return 0, nil, newInvalidRequestError(err)
	}
	statuses, err := s.Client.CheckRecipients(ctx, []protocol.Address{address})
	if err != nil {
		return 0, nil, err
	}
	return http.StatusOK, map[string]any{"address": address, "status": statuses[0].GetName()}, nil
}

// streamWriter sends each write at once.
type streamWriter struct {
	http.ResponseWriter
	hasStarted bool
}

func (w *streamWriter) Write(data []byte) (int, error) {
	w.hasStarted = true
	length, err := w.ResponseWriter.Write(data)
	return length, errors.Join(err, http.NewResponseController(w.ResponseWriter).Flush())
}

// finishStream breaks the connection if err follows the status line, so that no HTTP client takes the
// part that it received for a complete response.
func (w *streamWriter) finishStream(err error) error {
	if err != nil && w.hasStarted {
		panic(http.ErrAbortHandler)
	}
	return err
}

// parseQuery refuses unknown and empty parameters, because ignoring a mistyped or unset bound would change the query.
func parseQuery(request *http.Request, names ...string) (url.Values, error) {
	// A query decodes "+" as a space, but here it only occurs in a time zone offset.
	query, err := url.ParseQuery(strings.ReplaceAll(request.URL.RawQuery, "+", "%2B"))
	if err != nil {
		return nil, newInvalidRequestError(err)
	}
	for name, values := range query {
		if !slices.Contains(names, name) || len(values) > 1 {
			return nil, newInvalidRequestError(fmt.Errorf("parameter %.40q is unknown or repeated, expected %s",
				name, strings.Join(names, ", ")))
		}
		if values[0] == "" {
			return nil, newInvalidRequestError(fmt.Errorf("parameter %q is empty; give it a value, or omit it", name))
		}
	}
	return query, nil
}

func parseFlag(query url.Values, name string) (bool, error) {
	isSet, err := strconv.ParseBool(cmp.Or(query.Get(name), "false"))
	if err != nil {
		return false, newInvalidRequestError(fmt.Errorf("%s: expected true or false", name))
	}
	return isSet, nil
}

var contentTypes = map[statement.Format]string{statement.FormatJSON: "application/json", statement.FormatCamt053: "application/xml"}

func (s *server) handleStatement(writer http.ResponseWriter, request *http.Request) error {
	query, err := parseQuery(request, "from", "before", "balances", "format")
	if err != nil {
		return err
	}
	period, err := statement.ParsePeriod(query.Get("from"), query.Get("before"))
	if err != nil {
		return newInvalidRequestError(err)
	}
	needsBalances, err := parseFlag(query, "balances")
	if err != nil {
		return err
	}
	format := cmp.Or(statement.Format(query.Get("format")), statement.FormatJSON)
	if contentTypes[format] == "" {
		return newInvalidRequestError(fmt.Errorf("format is %.20q, expected json or camt.053", format))
	}
	writer.Header().Set("Content-Type", contentTypes[format])
	writeStatement := func(output io.Writer) error {
		if format == statement.FormatJSON {
			_, err := statement.Write(request.Context(), output, s.Account,
				statement.Request{Period: period, Format: format, NeedsBalances: needsBalances})
			return err
		}
		accounts, err := s.ReadAccounts()
		if err != nil {
			return err
		}
		return bankfile.WriteStatement(request.Context(), s.Account, output, period, accounts)
	}
	if !request.ProtoAtLeast(1, 1) {
		return sendWithLength(writer, writeStatement)
	}
	stream := &streamWriter{ResponseWriter: writer}
	return stream.finishStream(writeStatement(stream))
}

// sendWithLength sends nothing until writeBody has succeeded. In HTTP/1.0, a body without a length ends like an aborted one.
func sendWithLength(writer http.ResponseWriter, writeBody func(io.Writer) error) error {
	body, err := os.CreateTemp("", "nalora-statement-")
	if err != nil {
		return err
	}
	defer os.Remove(body.Name())
	defer body.Close()
	if err := writeBody(body); err != nil {
		return err
	}
	length, err := body.Seek(0, io.SeekCurrent)
	if err != nil {
		return err
	}
	writer.Header().Set("Content-Length", strconv.FormatInt(length, 10))
	stream := &streamWriter{ResponseWriter: writer}
	_, err = io.Copy(stream, io.NewSectionReader(body, 0, length))
	return stream.finishStream(err)
}
