package project

import (
	"fmt"
	"os"
	"regexp"
	"strings"

	"github.com/compose-spec/compose-go/v2/dotenv"
)

// dollar matches $NAME, ${NAME} and ${NAME:-default}, or else a dollar sign alone, with any backslash that escapes it.
var dollar = regexp.MustCompile(`\\\$|\$(?:(\w+)|\{(\w+)(:?-[^}]*)?\})?`)

// plainDollar stands for a dollar sign that the parser must leave alone. It is a character for private use.
const plainDollar = "\uE000"

// parseEnv reads the text of a .env file. A value may refer to the variables of the process, of earlier lines and of earlier files.
// Any other dollar sign stays, as it does for dotenv: the parser alone would cut a password such as pa$$word short.
func parseEnv(file, text string, earlier Env) (Env, error) {
	var own Env // known after the first pass
	lookup := func(name string) (string, bool) {
		if value, set := os.LookupEnv(name); set || own[name] != "" {
			return value, set
		}
		return earlier.Lookup(name)
	}
	parse := func(isReference func(match []string) bool) (Env, error) {
		marked := dollar.ReplaceAllStringFunc(text, func(found string) string {
			if found == `\$` {
				return plainDollar
			} else if isReference(dollar.FindStringSubmatch(found)) {
				return found
			}
			return strings.ReplaceAll(found, "$", plainDollar)
		})
		env, err := dotenv.UnmarshalWithLookup(marked+"\n", lookup)
		if err != nil {
			return nil, fmt.Errorf("%s:%d: write NAME=VALUE or a # comment, and put single quotes around a value "+
				"that has quotes or several lines", file, lineOf(err, marked))
		}
		for name, value := range env {
			env[name] = strings.ReplaceAll(value, plainDollar, "$")
		}
		return env, nil
	}
	own, err := parse(func([]string) bool { return false })
	if err != nil {
		return nil, err
	}
	return parse(func(match []string) bool {
		name, hasDefault := match[1]+match[2], match[3] != ""
		_, isOwn := own[name]
		_, isOuter := lookup(name)
		return name != "" && (isOwn || isOuter || hasDefault)
	})
}

// lineOf takes only the line from the parser's error, whose message may quote a secret. For a quote that is never closed
// the parser counts to the end of the file, but shows where the value starts.
func lineOf(err error, text string) (line int) {
	if _, value, unclosed := strings.Cut(err.Error(), "unterminated quoted value "); unclosed {
		return 1 + strings.Count(text[:max(strings.LastIndex(text, value), 0)], "\n")
	}
	_, _ = fmt.Sscanf(err.Error(), "line %d", &line) // each of its other messages starts so
	return line
}
