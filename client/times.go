package client

import (
	"encoding/json"
	"reflect"
	"time"

	jsonv2 "github.com/go-json-experiment/json"
	jsonv1 "github.com/go-json-experiment/json/v1"
)

// RFC 3339 has no seconds in an offset, as local mean times do. json.Marshal drops them, which gives another instant.

func hasOddOffset(v reflect.Value) bool {
	if v.Type() != reflect.TypeFor[time.Time]() || !v.CanInterface() {
		return false
	}
	_, offset := v.Interface().(time.Time).Zone()
	return offset%60 != 0
}

// exactTime returns such a time in UTC, and nil for any other value.
func exactTime(v reflect.Value) any {
	if !hasOddOffset(v) {
		return nil
	}
	return v.Interface().(time.Time).UTC()
}

// withExactTimes returns what is marshaled like a value, but with each such time inside it in UTC.
func withExactTimes(value any) any {
	if hasPart(reflect.ValueOf(value), hasOddOffset, 0) {
		if text, err := jsonv2.Marshal(value, jsonv1.DefaultOptionsV1(), replacing(exactTime)); err == nil {
			return json.RawMessage(text)
		}
	}
	return value // json.Marshal reports any error
}
