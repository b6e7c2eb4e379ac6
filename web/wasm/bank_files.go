//go:build js && wasm && !nobankfiles

package main

import (
	"syscall/js"

	"github.com/nalora/nalora/internal/sdk/appwallet"
	"github.com/nalora/nalora/internal/sdk/jsbridge"
)

// addBankFileMethods adds the methods of web/src/bank_files.ts. Each takes its files as arrays after the JSON and the callback.
func addBankFileMethods(handle map[string]any, wallet *appwallet.Wallet) {
	handle["payMessage"] = exportFunction(func(arguments []js.Value) (any, error) {
		var payment appwallet.MessagePayment
		if err := jsbridge.DecodeJSON(arguments[0].String(), &payment); err != nil {
			return nil, appwallet.WrapInvalidInput(err)
		}
		payment.Accounts, payment.Message = jsbridge.CopyFromArray(arguments[2]), jsbridge.CopyFromArray(arguments[3])
		report, err := wallet.PayMessage(payment)
		if err != nil {
			return nil, err
		}
		return jsbridge.ConvertResponse(report), nil
	})
	handle["exportStatement"] = exportFunction(func(arguments []js.Value) (any, error) {
		var request appwallet.StatementRequest
		if err := jsbridge.DecodeJSON(arguments[0].String(), &request); err != nil {
			return nil, appwallet.WrapInvalidInput(err)
		}
		request.Accounts = jsbridge.CopyFromArray(arguments[2])
		return wallet.ExportStatement(request)
	})
}
