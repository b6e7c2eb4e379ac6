package jsbridge

import (
	"context"
	"errors"
	"syscall/js"
)

// Await blocks the calling goroutine until promise settles or ctx ends.
func Await(ctx context.Context, promise js.Value) (js.Value, error) {
	type settlement struct {
		value js.Value
		err   error
	}
	settled := make(chan settlement, 1)
	var onValue, onError js.Func
	settle := func(result settlement) any {
		onValue.Release()
		onError.Release()
		settled <- result
		return nil
	}
	onValue = js.FuncOf(func(_ js.Value, arguments []js.Value) any { return settle(settlement{value: arguments[0]}) })
	onError = js.FuncOf(func(_ js.Value, arguments []js.Value) any {
		return settle(settlement{err: convertReason(arguments[0])})
	})
	promise.Call("then", onValue, onError)
	select {
	case result := <-settled:
		return result.value, result.err
	case <-ctx.Done():
		return js.Value{}, ctx.Err()
	}
}

// convertReason returns the error for the reason of a rejected promise. String throws for an object without a prototype.
func convertReason(reason js.Value) (err error) {
	defer func() {
		if recover() != nil {
			err = errors.New("a callback has thrown a value without a text")
		}
	}()
	return errors.New(js.Global().Call("String", reason).String())
}

// CopyFromArray returns the content of a Uint8Array.
func CopyFromArray(array js.Value) []byte {
	data := make([]byte, array.Length())
	js.CopyBytesToGo(data, array)
	return data
}

// CopyToArray returns a new Uint8Array with data.
func CopyToArray(data []byte) js.Value {
	array := js.Global().Get("Uint8Array").New(len(data))
	js.CopyBytesToJS(array, data)
	return array
}
