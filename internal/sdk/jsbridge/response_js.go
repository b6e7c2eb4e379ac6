package jsbridge

import (
	"fmt"
	"reflect"
	"strings"
)

// ConvertResponse returns response in the types that js.ValueOf accepts. It supports structs with json tags and their options string
// and omitzero, pointers other than nil, slices, strings, booleans and integers.
func ConvertResponse(response any) any { return convertValue(reflect.ValueOf(response)) }

func convertValue(source reflect.Value) any {
	switch source.Kind() {
	case reflect.Pointer:
		return convertValue(source.Elem())
	case reflect.Slice:
		elements := make([]any, source.Len())
		for index := range elements {
			elements[index] = convertValue(source.Index(index))
		}
		return elements
	case reflect.Struct:
		fields := map[string]any{}
		for index := range source.NumField() {
			name, option, _ := strings.Cut(source.Type().Field(index).Tag.Get("json"), ",")
			if field := source.Field(index); option == "string" {
				fields[name] = fmt.Sprint(field.Interface())
			} else if option != "omitzero" || !field.IsZero() {
				fields[name] = convertValue(field)
			}
		}
		return fields
	default:
		return source.Interface()
	}
}
