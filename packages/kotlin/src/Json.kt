package levada

/** The value of a `json` or `jsonb` column. `Json.of(null)` is JSON's null, and not SQL's. */
data class Json(
    /** Has every digit. Give it to your own JSON library, or read [value]. */
    val text: String,
) {
    /** Made of maps, lists, strings, booleans, `Long`s and `Double`s. */
    val value: Any? get() = JsonReader(text).whole()

    override fun toString(): String = text

    companion object {
        /** Takes maps, lists, strings, booleans, numbers, and [Json], which is left as it is spelled. */
        fun of(value: Any?): Json = Json(buildString { appendJson(value) })
    }
}

// Neither the JDK nor Kotlin has JSON, and Android's own would round.

private fun StringBuilder.appendJson(value: Any?) {
    when (value) {
        is String -> appendQuoted(value)

        null, is Boolean, is Json -> append(value)

        is Number -> {
            require((value !is Double && value !is Float) || value.toDouble().isFinite()) { "JSON has no $value" }
            append(value)
        }

        is Iterable<*> -> appendEach('[', value, ']') { appendJson(it) }

        is Map<*, *> ->
            appendEach('{', value.entries, '}') { (name, field) ->
                require(name is String) { "the keys of JSON are strings, and $name is none" }
                appendQuoted(name)
                append(':').appendJson(field)
            }

        else -> throw IllegalArgumentException("JSON has no ${value.javaClass.name}: give a map, a list or a Json")
    }
}

private inline fun <T> StringBuilder.appendEach(open: Char, items: Iterable<T>, shut: Char, each: (T) -> Unit) {
    append(open)
    for ((i, item) in items.withIndex()) {
        if (i > 0) append(',')
        each(item)
    }
    append(shut)
}

private fun StringBuilder.appendQuoted(text: String) {
    append('"')
    for ((i, c) in text.withIndex()) {
        // To encode half of a pair would make it a question mark.
        val isHalf = c.isSurrogate() && !text.hasSurrogatePairAt(i) && !text.hasSurrogatePairAt(i - 1)
        when {
            c == '"' || c == '\\' -> append('\\').append(c)
            c < ' ' || isHalf -> append("\\u").append(c.code.toString(16).padStart(4, '0'))
            else -> append(c)
        }
    }
    append('"')
}

private class JsonReader(private val text: String) {
    private var at = 0

    fun whole(): Any? = value().also { expect(peek() == null) }

    private fun expect(holds: Boolean) = require(holds) { "not JSON at character $at" }

    private fun peek(): Char? {
        while (at < text.length && text[at] in " \t\r\n") at++
        return text.getOrNull(at)
    }

    private fun take(c: Char): Boolean = (peek() == c).also { if (it) at++ }

    private fun value(): Any? = when {
        take('{') -> buildMap { until('}') { put(string().also { expect(take(':')) }, value()) } }
        take('[') -> buildList { until(']') { add(value()) } }
        peek() == '"' -> string()
        else -> word()
    }

    private inline fun until(shut: Char, item: () -> Unit) {
        if (take(shut)) return
        do item() while (take(','))
        expect(take(shut))
    }

    private fun word(): Any? {
        val start = at
        while (at < text.length && text[at] !in ",]} \t\r\n") at++
        return when (val word = text.substring(start, at)) {
            "null" -> null
            "true" -> true
            "false" -> false
            "-0" -> -0.0
            else -> word.toLongOrNull() ?: word.toDouble()
        }
    }

    private fun string(): String {
        expect(take('"'))
        val result = StringBuilder()
        while (true) {
            val start = at
            while (at < text.length && text[at] != '"' && text[at] != '\\') at++
            expect(at < text.length)
            result.append(text, start, at)
            if (text[at++] == '"') return result.toString()
            result.append(escaped())
        }
    }

    private fun escaped(): Char {
        val which = "\"\\/bfnrtu".indexOf(text.getOrNull(at++) ?: ' ')
        expect(which >= 0)
        "\"\\/\b\u000c\n\r\t".getOrNull(which)?.let { return it }
        at += 4
        expect(at <= text.length)
        return text.substring(at - 4, at).toInt(16).toChar()
    }
}
