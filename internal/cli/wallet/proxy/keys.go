package proxy

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/sdk/failover"
	"github.com/nalora/nalora/protocol"
)

// outageRetryDelay separates the checks of a key while gateways are unreachable.
const outageRetryDelay = 250 * time.Millisecond

var percentEscapePattern = regexp.MustCompile(`%[[:xdigit:]]{2}`)

// RequestKey is a payment key as a header, a path or a flag has delivered it. Its bytes are never changed. If the caller may
// have meant other bytes, the key is ambiguous: it still finds the payment that has used it, but names no new one.
type RequestKey struct {
	Name      string
	ambiguity string // The cause, or empty.
}

// NewRequestKey applies the rules that all routes and flags share.
func NewRequestKey(name string) RequestKey {
	key := RequestKey{Name: name}
	switch {
	case strings.ContainsRune(name, utf8.RuneError): // It also matches each invalid byte.
		key.ambiguity = "is not UTF-8 or contains U+FFFD; send its UTF-8 bytes"
	case name != strings.TrimSpace(name):
		key.ambiguity = "starts or ends with white space, which HTTP removes from a header"
	case strings.ContainsFunc(name, func(character rune) bool { return unicode.IsControl(character) && character != '\t' }):
		key.ambiguity = "contains a control character, which a header cannot carry"
	case strings.HasPrefix(name, `"`):
		key.ambiguity = "starts with a quotation mark; send it unquoted"
	case percentEscapePattern.MatchString(name):
		key.ambiguity = "contains a percent escape; encode a key only in a path, and only once"
	}
	return key
}

func readHeaderKey(request *http.Request) (RequestKey, error) {
	values := request.Header.Values("Idempotency-Key")
	if len(values) != 1 || values[0] == "" {
		return RequestKey{}, fmt.Errorf("%w: expected one header Idempotency-Key with 1 to %d bytes that name this payment",
			protocol.ErrInvalidPaymentKey, protocol.MaxPaymentKeyBytes)
	}
	key := NewRequestKey(values[0])
	if strings.Contains(key.Name, ",") {
		key.ambiguity = "contains a comma, with which HTTP joins the values of a repeated header"
	}
	return key, nil
}

func readPathKey(request *http.Request) (RequestKey, error) {
	if request.URL.RawQuery != "" || request.URL.ForceQuery {
		return RequestKey{}, fmt.Errorf(`%w: the path is followed by a query; encode "?" as %%3F`, protocol.ErrInvalidPaymentKey)
	}
	key := NewRequestKey(request.PathValue("key"))
	if strings.Contains(request.RequestURI, "+") {
		key.ambiguity = `has an unencoded "+" in the path; encode a space as %20 and a plus sign as %2B`
	}
	return key, nil
}

// listEncodings returns the ambiguous forms in which earlier releases may have received and paid name.
func listEncodings(name string) []string {
	latin1, _ := charmap.ISO8859_1.NewEncoder().String(name) // It is empty if name has no such encoding.
	formEncoded := url.QueryEscape(name)
	encodings := []string{
		latin1, `"` + name + `"`, strconv.Quote(name), name + ", " + name, name + "," + name,
		url.PathEscape(name), strings.ReplaceAll(formEncoded, "+", "%20"),
	}
	if strings.Contains(formEncoded, "%") { // Without an escape it is a valid key of its own.
		encodings = append(encodings, formEncoded)
	}
	return slices.DeleteFunc(encodings, func(encoding string) bool {
		return encoding == name || encoding == "" || len(encoding) > protocol.MaxPaymentKeyBytes
	})
}

// Check returns nil if account may sign a payment or a cancellation under k. For a key that the account has not used, the error
// wraps protocol.ErrInvalidPaymentKey if k is ambiguous, and client.ErrKeyConflict if the account has used another encoding of k.
func (k RequestKey) Check(ctx context.Context, account *client.Account) error {
	if k.ambiguity != "" {
		areUsed, err := account.ListUsedKeys(ctx, []string{k.Name})
		if err != nil || areUsed[0] {
			return err
		}
		return fmt.Errorf("%w: %q %s", protocol.ErrInvalidPaymentKey, k.Name, k.ambiguity)
	}
	names := append([]string{k.Name}, listEncodings(k.Name)...)
	areUsed, err := account.ListUsedKeys(ctx, names)
	if index := slices.Index(areUsed, true); index > 0 {
		return fmt.Errorf("%w: the account has used %q in the encoding %q, whose result is at /v1/keys/%s",
			client.ErrKeyConflict, k.Name, names[index], strings.ReplaceAll(url.PathEscape(names[index]), "+", "%2B"))
	}
	return err
}

// CheckPayment is Check for a payment, which outlasts an outage of the gateways. A caller responds to the refusal of an ambiguous
// key with another encoding, so that refusal waits for a new block, in which a pending payment of an earlier release would execute.
// After upgradedAt it also needs a block in which every signing of that release has expired, since one can wait in a gateway's pool.
func (k RequestKey) CheckPayment(ctx context.Context, account *client.Account, upgradedAt time.Time) error {
	err := k.Check(ctx, account)
	for client.IsOutage(err) && failover.Sleep(ctx, outageRetryDelay) {
		err = k.Check(ctx, account)
	}
	if k.ambiguity == "" || !errors.Is(err, protocol.ErrInvalidPaymentKey) {
		return err
	}
	balance, err := account.AwaitBalance(ctx)
	if expiry := upgradedAt.Add(client.DefaultValidity); err == nil && !balance.Header.Time.Time().After(expiry) {
		cause, _, _ := strings.Cut(k.ambiguity, ";") // Following the advice could pay twice.
		err = fmt.Errorf("the key %s, so it is invalid unless an earlier proxy has signed it, which can execute until %s",
			cause, expiry.UTC().Format(time.RFC3339))
	}
	if err != nil {
		return fmt.Errorf("a payment under the key %q may be pending, so repeat the request unchanged: %w", k.Name, err)
	}
	if err = k.Check(ctx, account); errors.Is(err, protocol.ErrInvalidPaymentKey) {
		err = fmt.Errorf("%w; if an earlier release has accepted it, repeat it unchanged until 10 minutes after that", err)
	}
	return err
}

// Cancel is Account.CancelWithCallbacks after Check.
func (k RequestKey) Cancel(ctx context.Context, account *client.Account, callbacks client.Callbacks) (client.Result, error) {
	ctx = account.StartCall(ctx)
	if err := k.Check(ctx, account); err != nil {
		return client.Result{Err: err}, err
	}
	return account.CancelWithCallbacks(ctx, client.Payment{Key: k.Name}, callbacks)
}

// LookUp is Account.LookUpKey. It replaces client.ErrNotFound with the refusal of Check, if there is one.
func (k RequestKey) LookUp(ctx context.Context, account *client.Account) (client.Result, error) {
	result, err := account.LookUpKey(ctx, k.Name)
	if errors.Is(err, client.ErrNotFound) {
		refusal := k.Check(ctx, account)
		if errors.Is(refusal, protocol.ErrInvalidPaymentKey) || errors.Is(refusal, client.ErrKeyConflict) {
			return client.Result{Err: refusal}, refusal
		}
	}
	return result, err
}
