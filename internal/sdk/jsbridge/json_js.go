package jsbridge

import (
	"encoding"
	"fmt"
	"reflect"
	"strconv"
	"strings"
	"syscall/js"
)

// DecodeJSON stores the JSON value text in *target. It uses the host's parser, because encoding/json is a tenth of a wallet's
// download. It supports structs with json tags, pointers, slices, strings, booleans, integers and encoding.TextUnmarshaler.
// An integer can be a decimal string. Unknown keys and null are ignored.
func DecodeJSON(text string, target any) (err error) {
	defer func() {
		if failure := recover(); failure != nil { // syscall/js reports an exception or a wrong type with a panic.
			err = fmt.Errorf("decode JSON: %v", failure)
		}
	}()
	return decodeValue(js.Global().Get("JSON").Call("parse", text), reflect.ValueOf(target).Elem())
}

func decodeValue(source js.Value, target reflect.Value) error {
	if source.IsNull() || source.IsUndefined() {
		return nil
	}
	isString, isObject := source.Type() == js.TypeString, source.Type() == js.TypeObject
	isArray := isObject && js.Global().Get("Array").Call("isArray", source).Bool()
	switch unmarshaler, isText := target.Addr().Interface().(encoding.TextUnmarshaler); {
	case isText && isString:
		return unmarshaler.UnmarshalText([]byte(source.String()))
	case isText:
	case target.Kind() == reflect.Pointer:
		target.Set(reflect.New(target.Type().Elem()))
		return decodeValue(source, target.Elem())
	case target.Kind() == reflect.Struct && isObject && !isArray:
		return decodeFields(source, target)
	case target.Kind() == reflect.Slice && isArray:
		return decodeElements(source, target)
	case target.Kind() == reflect.String && isString:
		target.SetString(source.String())
		return nil
	case target.Kind() == reflect.Bool && source.Type() == js.TypeBoolean:
		target.SetBool(source.Bool())
		return nil
	case (target.CanInt() || target.CanUint()) && !isObject:
		return decodeInteger(source, target)
	}
	return fmt.Errorf("found a JavaScript %s, expected %s", source.Type(), target.Type())
}

func decodeFields(source js.Value, target reflect.Value) error {
	for index := range target.NumField() {
		name, _, _ := strings.Cut(target.Type().Field(index).Tag.Get("json"), ",")
		if err := decodeValue(source.Get(name), target.Field(index)); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return nil
}

func decodeElements(source js.Value, target reflect.Value) error {
	target.Set(reflect.MakeSlice(target.Type(), source.Length(), source.Length()))
	for index := range target.Len() {
		if err := decodeValue(source.Index(index), target.Index(index)); err != nil {
			return fmt.Errorf("element %d: %w", index, err)
		}
	}
	return nil
}

// decodeInteger refuses a number that the host may have rounded.
func decodeInteger(source js.Value, target reflect.Value) error {
	text, bitCount := js.Global().Call("String", source).String(), target.Type().Bits()
	if source.Type() == js.TypeString || js.Global().Get("Number").Call("isSafeInteger", source).Bool() {
		if value, err := strconv.ParseUint(text, 10, bitCount); err == nil && target.CanUint() {
			target.SetUint(value)
			return nil
		}
		if value, err := strconv.ParseInt(text, 10, bitCount); err == nil && target.CanInt() {
			target.SetInt(value)
			return nil
		}
	}
	return fmt.Errorf("%.40q is not an integer in the range of %s", text, target.Kind())
}
