package project

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"
	"unicode"

	"github.com/joho/godotenv"
)

var (
	// assignment finds a name, its value and any comment where npm's dotenv does, which skips all other text.
	assignment = regexp.MustCompile(strings.ReplaceAll(`(?m)^\s*(?:export\s+)?([\w.-]+)(?:\s*=|:\s)`+
		`(\s*'(?:\\'|[^'])*'|\s*"(?:\\"|[^"])*"|\s*\x60(?:\\\x60|[^\x60])*\x60|[^#\n]*)([\t\pZ]*(?:#.*)?)$`,
		`\s`, `[\s\pZ]`)) // text pasted from a page may have other spaces
	// reference matches an escaped dollar sign, $NAME, ${NAME}, ${NAME:-default}, or the start of any other form in braces.
	reference = regexp.MustCompile(`\\\$|\$(\w+)|\$\{(?:(\w+)(?:(:?-)([^$}]*))?\})?`)

	lineEnds = strings.NewReplacer("\r\n", "\n", "\r", "\n")
	escapes  = strings.NewReplacer(`\n`, "\n", `\r`, "\r")

	// These show no part of the value, which may be a secret.
	errQuoting = errors.New("tools differ on a #, a quote, a backtick or a backslash in it; put single quotes around the whole value")
	errUnset   = errors.New("a $ in it names no variable that is set above; set that variable, or put single quotes around the value " +
		"(in a URL, write %24 for the $)")
	errShadowed = errors.New("it refers to a variable that has one value in this file and another in the environment; rename or unset one")
)

// parseEnv reads the text of a .env file. No line is a mistake until its variable is needed, since most are for other tools.
func parseEnv(file, text string, earlier Env) Env {
	text = lineEnds.Replace(text)
	own := Env{}
	for _, at := range assignment.FindAllStringSubmatchIndex(text, -1) {
		name, written, comment := text[at[2]:at[3]], text[at[4]:at[5]], text[at[6]:at[7]]
		value, err := unquote(written, comment)
		if err == nil && !strings.HasPrefix(strings.TrimSpace(written), "'") {
			value, err = expand(value, own, earlier)
		}
		if err != nil {
			value, err = "", fmt.Errorf("%s:%d: %s is unclear: %w", file, 1+strings.Count(text[:at[2]], "\n"), name, err)
		}
		own[name] = variable{value, err}
	}
	return own
}

// unquote returns a value only if both families of tools agree on it: npm's dotenv, and those that follow a shell, for which
// godotenv stands. Levada cannot know which one the app uses.
func unquote(written, comment string) (string, error) {
	value := strings.TrimSpace(written)
	if last := len(value) - 1; last > 0 && value[0] == value[last] {
		switch value[0] {
		case '"':
			value = escapes.Replace(value[1:last])
		case '\'', '`':
			value = value[1:last]
		}
	}
	if strings.TrimRightFunc(written, unicode.IsSpace) == written {
		written += comment // to a shell, a comment starts only after a space
	}
	hideDollars := strings.NewReplacer(`\$`, "_", "$", "_").Replace // godotenv would expand them by this line alone
	if other, err := godotenv.Unmarshal("V=" + hideDollars(written)); err != nil || other["V"] != hideDollars(value) {
		return "", errQuoting
	}
	return value, nil
}

// expand replaces references to the variables of the process, of earlier lines and of earlier files. A reference to nothing
// is a mistake, since some tools keep it and others cut a password such as pa$word short.
func expand(value string, own, earlier Env) (_ string, err error) {
	value = reference.ReplaceAllStringFunc(value, func(found string) string {
		if found == `\$` {
			return "$"
		}
		match := reference.FindStringSubmatch(found)
		name, operator, fallback := match[1]+match[2], match[3], match[4]
		v, set := resolve(name, own, earlier)
		switch {
		case v.unclear != nil:
			err = cmp.Or(err, v.unclear)
		case operator == "-" && !set, operator == ":-" && v.value == "":
			return fallback
		case !set:
			err = cmp.Or(err, errUnset)
		}
		return v.value
	})
	return value, err
}

func resolve(name string, own, earlier Env) (v variable, set bool) {
	outer, inProcess := os.LookupEnv(name)
	switch v, set = own[name]; {
	case set && inProcess && v.value != outer:
		return variable{unclear: errShadowed}, true
	case inProcess:
		return variable{value: outer}, true
	case !set:
		v, set = earlier[name]
	}
	return v, set
}
