package client

import (
	"bytes"
	"encoding/json"
	"regexp"
)

// @levada/server writes a bigint as {"$bigint": "123"}, and gives a field of the app's own that is named so a further $.
const bigintField = "$bigint"

var (
	escapedField = regexp.MustCompile(`^\$\$+bigint$`)
	integer      = regexp.MustCompile(`^(0|-?[1-9][0-9]*)$`)
)

// decodeValue is json.Unmarshal for what a mutator returned.
func decodeValue(text []byte, into any) error {
	if !bytes.Contains(text, []byte(bigintField+`"`)) {
		return json.Unmarshal(text, into)
	}
	var value any
	if err := decodeExactly(text, &value); err != nil {
		return err
	}
	plain, _ := json.Marshal(withPlainIntegers(value)) // it has only what was just decoded
	return decodeExactly(plain, into)
}

func decodeExactly(text []byte, into any) error {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	return decoder.Decode(into)
}

func withPlainIntegers(value any) any {
	switch v := value.(type) {
	case []any:
		for i := range v {
			v[i] = withPlainIntegers(v[i])
		}
	case map[string]any:
		if digits, _ := v[bigintField].(string); integer.MatchString(digits) {
			return json.Number(digits)
		}
		fields := make(map[string]any, len(v))
		for name, field := range v {
			if escapedField.MatchString(name) {
				name = name[1:]
			}
			fields[name] = withPlainIntegers(field)
		}
		return fields
	}
	return value
}
