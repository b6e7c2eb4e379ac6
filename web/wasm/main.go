//go:build js && wasm

// Command wasm is the light client for JavaScript. web/src/index.ts is its only caller.
//
// It speaks the gateways' JSON API through a function of the host instead of importing package client,
// whose HTTP/2 and protobuf stacks would multiply the module's size.
package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"syscall/js"

	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
)

// main passes openWallet to the global function that its argument names, and then serves calls.
func main() {
	js.Global().Call(os.Args[1], exportFunction(func(arguments []js.Value) (any, error) {
		opened, err := openWallet(arguments[0].String(), arguments[1])
		if err != nil {
			return nil, err
		}
		return map[string]any{
			"address":    opened.address.String(),
			"getBalance": exportFunction(func([]js.Value) (any, error) { return encodeJSON(opened.getBalance()) }),
			"signPayment": exportFunction(func(arguments []js.Value) (any, error) {
				return encodeJSON(opened.signPayment(arguments[0].String()))
			}),
			"submitPayment": exportFunction(func(arguments []js.Value) (any, error) {
				return encodeJSON(opened.submitPayment(arguments[0].String(), arguments[1]))
			}),
		}, nil
	}))
	select {}
}

func encodeJSON(value any, err error) (string, error) {
	if err != nil {
		return "", err
	}
	encoded, err := json.Marshal(value)
	return string(encoded), err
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

var errInvalidInput = errors.New("invalid input")

// classifyError returns an ErrorCode of web/src/types.ts.
func classifyError(err error) string {
	switch _, isHalted := errors.AsType[*lightclient.ConflictError](err); {
	case isHalted:
		return "conflict"
	case errors.Is(err, errInvalidInput), errors.Is(err, protocol.ErrInvalidGenesis):
		return "invalid_input"
	case errors.Is(err, lightclient.ErrUnconfirmed):
		return "unconfirmed"
	}
	return "unavailable"
}

// awaitPromise blocks the calling goroutine until promise settles.
func awaitPromise(promise js.Value) (value js.Value, err error) {
	done := make(chan struct{})
	onValue := js.FuncOf(func(_ js.Value, arguments []js.Value) any { value = arguments[0]; close(done); return nil })
	defer onValue.Release()
	onError := js.FuncOf(func(_ js.Value, arguments []js.Value) any {
		err = fmt.Errorf("%s", js.Global().Call("String", arguments[0]).String())
		close(done)
		return nil
	})
	defer onError.Release()
	promise.Call("then", onValue, onError)
	<-done
	return value, err
}

// awaitBytes is awaitPromise for a promise of a Uint8Array.
func awaitBytes(promise js.Value) ([]byte, error) {
	array, err := awaitPromise(promise)
	if err != nil {
		return nil, err
	}
	return copyFromArray(array), nil
}

func copyFromArray(array js.Value) []byte {
	data := make([]byte, array.Length())
	js.CopyBytesToGo(data, array)
	return data
}

func copyToArray(data []byte) js.Value {
	array := js.Global().Get("Uint8Array").New(len(data))
	js.CopyBytesToJS(array, data)
	return array
}
