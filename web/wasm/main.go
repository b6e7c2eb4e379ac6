//go:build js && wasm

// Command wasm exposes package appwallet to JavaScript. web/src/index.ts is its only caller.
package main

import (
	"context"
	"os"
	"strconv"
	"syscall/js"

	"github.com/nalora/nalora/internal/sdk/appwallet"
	"github.com/nalora/nalora/internal/sdk/jsbridge"
	"github.com/nalora/nalora/protocol"
)

// main passes the Module of web/src/module.ts to the global function that its argument names, and then serves calls.
func main() {
	js.Global().Call(os.Args[1], map[string]any{
		"openWallet": exportFunction(openWallet),
		"formatAmount": js.FuncOf(func(_ js.Value, arguments []js.Value) any {
			amount, _ := strconv.ParseUint(arguments[0].String(), 10, 64) // The caller has checked the range.
			return protocol.Currency{Code: arguments[1].String(), Decimals: uint8(arguments[2].Int())}.FormatAmount(amount)
		}),
	})
	select {}
}

// openWallet takes the options as JSON and a Host, and returns a WalletHandle.
func openWallet(arguments []js.Value) (any, error) {
	var options struct {
		Config    appwallet.Config   `json:"config"`
		PublicKey protocol.PublicKey `json:"publicKey"`
	}
	if err := jsbridge.DecodeJSON(arguments[0].String(), &options); err != nil {
		return nil, appwallet.WrapInvalidInput(err)
	}
	services := host{functions: arguments[1], publicKey: options.PublicKey}
	wallet, err := appwallet.Open(options.Config, services, services)
	if err != nil {
		return nil, err
	}
	handle := map[string]any{
		"address": wallet.GetAddress().String(),
		"hashKey": js.FuncOf(func(_ js.Value, arguments []js.Value) any {
			if hash, err := wallet.HashKey(arguments[0].String()); err == nil {
				return hash
			}
			return js.Undefined()
		}),
		"getBalance":         exportGetter(wallet.GetBalance),
		"getTariff":          exportGetter(wallet.GetTariff),
		"generateKey":        exportGetter(wallet.GenerateKey),
		"listEntries":        exportMethod(wallet.ListEntries),
		"checkRecipient":     exportMethod(wallet.CheckRecipient),
		"lookUpKey":          exportMethod(wallet.LookUpKey),
		"cancelKey":          exportMethod(wallet.CancelKey),
		"signPayment":        exportMethod(wallet.SignPayment),
		"createRequest":      exportMethod(wallet.CreateRequest),
		"getRequestState":    exportMethod(wallet.GetRequestState),
		"getRefundTotals":    exportMethod(wallet.GetRefundTotals),
		"pay":                exportPayment(wallet.Pay),
		"submitPayment":      exportPayment(wallet.SubmitPayment),
		"payRequest":         exportPayment(wallet.PayRequest),
		"refund":             exportPayment(wallet.Refund),
		"authorize":          exportMethod(wallet.Authorize),
		"getAuthorization":   exportMethod(wallet.GetAuthorization),
		"listAuthorizations": exportGetter(wallet.ListAuthorizations),
		"capture":            exportPayment(wallet.Capture),
		"exportProof":        exportMethod(wallet.ExportProof),
		"verifyProof":        exportMethod(wallet.VerifyProof),
		"release": exportMethod(func(ctx context.Context, id protocol.AuthorizationID) (bool, error) {
			return true, wallet.Release(ctx, id)
		}),
		"parseRequest": exportMethod(func(_ context.Context, link string) (*appwallet.PaymentRequest, error) {
			return wallet.ParseRequest(link)
		}),
		"validatePayment": exportMethod(func(_ context.Context, payment appwallet.Payment) (bool, error) {
			return true, wallet.ValidatePayment(payment)
		}),
		"close": exportGetter(func(context.Context) (bool, error) {
			wallet.Close()
			return true, nil
		}),
	}
	addBankFileMethods(handle, wallet)
	return handle, nil
}

func exportGetter[Response any](method func(context.Context) (Response, error)) js.Func {
	return exportMethod(func(ctx context.Context, _ struct{}) (Response, error) { return method(ctx) })
}

func exportMethod[Request, Response any](method func(context.Context, Request) (Response, error)) js.Func {
	return exportPayment(func(ctx context.Context, request Request, _ func()) (Response, error) { return method(ctx, request) })
}

// exportPayment returns a JavaScript function from a request in JSON to a response as plain values. Its second parameter is a callback.
func exportPayment[Request, Response any](method func(ctx context.Context, request Request, notify func()) (Response, error)) js.Func {
	return exportFunction(func(arguments []js.Value) (any, error) {
		var request Request
		if err := jsbridge.DecodeJSON(arguments[0].String(), &request); err != nil {
			return nil, appwallet.WrapInvalidInput(err)
		}
		ctx, cancel := appwallet.StartCall()
		defer cancel()
		response, err := method(ctx, request, func() { arguments[1].Invoke() })
		if err != nil {
			return nil, err
		}
		return jsbridge.ConvertResponse(response), nil
	})
}

// exportFunction returns a JavaScript function whose promise rejects with an object {code, message}.
func exportFunction(function func(arguments []js.Value) (any, error)) js.Func {
	return js.FuncOf(func(_ js.Value, arguments []js.Value) any {
		executor := js.FuncOf(func(_ js.Value, settle []js.Value) any {
			go func() {
				if value, err := function(arguments); err != nil {
					settle[1].Invoke(map[string]any{"code": appwallet.ClassifyError(err), "message": err.Error()})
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
