//go:build js && wasm

// Command wasm exposes package client to JavaScript. web/src/index.ts is its only caller.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"syscall/js"
	"time"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/sdk/jsbridge"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
)

// callTimeout bounds each method. It leaves client.Options.QueryTimeout for each shard of a payment.
const callTimeout = 2 * lightclient.DefaultQueryTimeout

// main passes the Module of web/src/module.ts to the global function that its argument names, and then serves calls.
func main() {
	js.Global().Call(os.Args[1], map[string]any{
		"openWallet": exportFunction(func(arguments []js.Value) (any, error) {
			opened, err := openWallet(arguments[0].String(), arguments[1])
			if err != nil {
				return nil, err
			}
			return map[string]any{
				"address":         opened.account.GetAddress().String(),
				"getBalance":      exportMethod(opened.getBalance),
				"hashKey":         js.FuncOf(opened.hashKey),
				"listEntries":     exportMethod(opened.listEntries),
				"getTariff":       exportMethod(opened.getTariff),
				"generateKey":     exportMethod(opened.generateKey),
				"validatePayment": exportMethod(opened.validatePayment),
				"pay":             exportMethod(opened.pay),
				"lookUpKey":       exportMethod(opened.lookUpKey),
				"cancelKey":       exportMethod(opened.cancelKey),
				"signPayment":     exportMethod(opened.signPayment),
				"submitPayment":   exportMethod(opened.submitPayment),
				"close":           exportMethod(opened.close),
			}, nil
		}),
		"formatAmount": js.FuncOf(func(_ js.Value, arguments []js.Value) any {
			amount, _ := strconv.ParseUint(arguments[0].String(), 10, 64) // The caller has checked the range.
			return protocol.Currency{Code: arguments[1].String(), Decimals: uint8(arguments[2].Int())}.FormatAmount(amount)
		}),
	})
	select {}
}

// exportMethod returns a JavaScript function from a request in JSON to a response that js.ValueOf accepts. Its second
// parameter is a callback.
func exportMethod[Request any](method func(ctx context.Context, request Request, notify func()) (any, error)) js.Func {
	return exportFunction(func(arguments []js.Value) (any, error) {
		var request Request
		if err := jsbridge.DecodeJSON(arguments[0].String(), &request); err != nil {
			return nil, fmt.Errorf("%w: %w", errInvalidInput, err)
		}
		ctx, cancel := context.WithTimeoutCause(context.Background(), callTimeout, errTimeout)
		defer cancel()
		return method(ctx, request, func() { arguments[1].Invoke() })
	})
}

// exportFunction returns a JavaScript function whose promise rejects with an object {code, message}.
func exportFunction(function func(arguments []js.Value) (any, error)) js.Func {
	return js.FuncOf(func(_ js.Value, arguments []js.Value) any {
		executor := js.FuncOf(func(_ js.Value, settle []js.Value) any {
			go func() {
				if value, err := function(arguments); err != nil {
					settle[1].Invoke(map[string]any{"code": classifyError(err), "message": err.Error()})
				} else {
					settle[0].Invoke(value)
				}
			}()
			return nil
		})
		defer executor.Release()
		return js.Global().Get("Promise").New(executor)
	})
}

var (
	errInvalidInput = errors.New("invalid input")
	errTimeout      = fmt.Errorf("no final response within %d s", callTimeout/time.Second)
)

// classifyError returns an ErrorCode of web/src/types.ts.
func classifyError(err error) string {
	refusal, isRefusal := errors.AsType[*client.RefusalError](err)
	_, isClockWrong := errors.AsType[*client.ClockError](err)
	switch _, isHalted := errors.AsType[*lightclient.ConflictError](err); {
	case isHalted:
		return "conflict"
	case errors.Is(err, errInvalidInput), errors.Is(err, protocol.ErrInvalidPaymentKey):
		return "invalid_input"
	case errors.Is(err, lightclient.ErrUnconfirmed):
		return "unconfirmed"
	case isRefusal && refusal.Code == api.RefusalCode_REFUSAL_CODE_INVALID_TOKEN && !isClockWrong:
		return "key_refused"
	}
	return "unavailable"
}
