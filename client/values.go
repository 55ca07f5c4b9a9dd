package client

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"math"
	"time"

	"github.com/levada-sync/levada/client/replica"
)

// Values are a query's params or a row's columns, by name. Each goes through json.Marshal, except that []byte is a
// bytea, a time.Duration is a time of day, and floats may be NaN or infinite. Give a date as "2026-01-31".
type Values map[string]any

func (v Values) literals() (replica.Values, error) {
	literals := make(replica.Values, len(v))
	for name, value := range v {
		text, err := json.Marshal(literal(value))
		if err != nil {
			return nil, fmt.Errorf("value of %s: %w", name, err)
		}
		literals[name] = text
	}
	return literals, nil
}

func literal(value any) any {
	switch v := value.(type) {
	case []byte:
		return `\x` + hex.EncodeToString(v)
	case time.Time:
		return v.Truncate(time.Microsecond)
	case time.Duration:
		us := v.Microseconds()
		return fmt.Sprintf("%02d:%02d:%02d.%06d", us/3600e6, us/60e6%60, us/1e6%60, us%1e6)
	case float64:
		switch {
		case math.IsNaN(v):
			return "NaN"
		case math.IsInf(v, 1):
			return "Infinity"
		case math.IsInf(v, -1):
			return "-Infinity"
		}
	case []any:
		list := make([]any, len(v))
		for i, item := range v {
			list[i] = literal(item)
		}
		return list
	}
	return value
}
