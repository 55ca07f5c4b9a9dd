package config

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"
)

// WithList returns the configuration with another "columns" or "exclude" for one of its tables. The rest of the text
// stays as it is. The result has not been checked, since one edit may need another.
func (c *Config) WithList(table, setting string, names []string) (*Config, error) {
	quoted := make([]string, len(names))
	for i, name := range names {
		text, _ := json.Marshal(name) // a string cannot fail
		quoted[i] = string(text)
	}
	text, insert := c.file.text, "["+strings.Join(quoted, ", ")+"]"
	from, present := c.file.offsets["tables."+table+"."+setting]
	var to int
	if present {
		to = c.file.end(from)
	} else {
		to = c.file.end(c.file.offsets["tables."+table]) - len("}")
		from = len(bytes.TrimRight(text[:to], " \t\r\n"))
		if insert = ` "` + setting + `": ` + insert; text[from-1] == '{' {
			insert += " "
		} else {
			insert, to = ","+insert, from
		}
	}
	edited := &Config{file: &file{name: c.file.name, text: slices.Concat(text[:from], []byte(insert), text[to:])}}
	return edited, edited.file.decode(edited)
}

// Text returns the file's contents.
func (c *Config) Text() []byte { return c.file.text }

// end returns the offset that follows the value at another.
func (f *file) end(offset int) int {
	var value json.RawMessage
	_ = json.NewDecoder(bytes.NewReader(f.text[offset:])).Decode(&value) // the text is known to be JSON
	return offset + len(value)
}
