package record

import (
	"encoding/binary"
	"errors"
	"reflect"
)

// Table is a list of structs whose fields are all of kind int64. It is encoded column by column, as
// varints. A field with the tag base:"previous" is stored as the difference from the previous row, and
// one with base:"Name" as the difference from the earlier field Name of its own row.
type Table[T any] []T

// newBaseReader returns the function that gives the base of a column's value in the row at an index.
func newBaseReader(rows reflect.Value, column int) func(index int) int64 {
	rowType := rows.Type().Elem()
	switch base := rowType.Field(column).Tag.Get("base"); base {
	case "":
		return func(int) int64 { return 0 }
	case "previous":
		return func(index int) int64 {
			if index == 0 {
				return 0
			}
			return rows.Index(index - 1).Field(column).Int()
		}
	default:
		field, _ := rowType.FieldByName(base)
		return func(index int) int64 { return rows.Index(index).Field(field.Index[0]).Int() }
	}
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (t Table[T]) MarshalBinary() ([]byte, error) {
	rows, data := reflect.ValueOf(t), binary.AppendUvarint(nil, uint64(len(t)))
	for column := range reflect.TypeFor[T]().NumField() {
		getBase := newBaseReader(rows, column)
		for index := range t {
			data = binary.AppendVarint(data, rows.Index(index).Field(column).Int()-getBase(index))
		}
	}
	return data, nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (t *Table[T]) UnmarshalBinary(data []byte) error {
	errTruncated := errors.New("table is truncated")
	rowCount, length := binary.Uvarint(data)
	if length <= 0 || rowCount > uint64(len(data)) {
		return errTruncated
	}
	*t, data = make(Table[T], rowCount), data[length:]
	rows := reflect.ValueOf(*t)
	for column := range reflect.TypeFor[T]().NumField() {
		getBase := newBaseReader(rows, column)
		for index := range *t {
			difference, length := binary.Varint(data)
			if length <= 0 {
				return errTruncated
			}
			rows.Index(index).Field(column).SetInt(getBase(index) + difference)
			data = data[length:]
		}
	}
	return nil
}
