package levada

import java.math.BigDecimal
import java.time.DateTimeException
import java.time.Instant
import java.time.LocalDate
import java.time.LocalDateTime
import java.time.LocalTime
import java.time.ZoneOffset
import java.time.format.DateTimeFormatter
import java.util.Locale

/**
 * A value for a column or a param that may be NULL. `Value(null)` is NULL, whereas a bare null leaves the argument
 * out.
 */
data class Value<out T>(val value: T)

/** Converts between Kotlin's values and those of native/json.md. Generated code calls this for you. */
class SqlType<T : Any> private constructor(private val decode: (Any) -> T, private val spell: (T) -> Any = { it }) {
    /** An array of one dimension. A list that was read keeps its lower bound when it is written. */
    val list: SqlType<List<T?>>
        get() = SqlType({ literal ->
            val items = (if (literal is Map<*, *>) literal["\$array"] else literal) as List<*>
            require(items.none { it is List<*> }) { "it has several dimensions" }
            val list = items.map { it?.let(decode) }
            if (literal is Map<*, *>) BoundedList(list, literal["lower"]) else list
        }, { list ->
            val items = list.map(::encode)
            if (list is BoundedList<*>) mapOf("\$array" to items, "lower" to list.lower) else items
        })

    fun encode(value: T?): Any? = value?.let(spell)

    fun read(row: SyncedRow, column: String): T =
        readOrNull(row, column) ?: throw misfit(column, if (row.has(column)) "it is NULL" else "the row lacks it")

    /** Gives null if the row lacks the value, and otherwise the argument that writes it back. */
    fun readValue(row: SyncedRow, column: String): Value<T?>? =
        if (row.has(column)) Value(readOrNull(row, column)) else null

    fun readOrNull(row: SyncedRow, column: String): T? = try {
        row.literals[column]?.let(decode)
    } catch (error: RuntimeException) {
        val saysWhy = error is IllegalArgumentException || error is DateTimeException
        throw misfit(column, if (saysWhy) error.message else "it has another type")
    }

    private fun misfit(column: String, why: String?) = LevadaException(
        "bad_value",
        "cannot read \"$column\", since $why: after a migration run levada generate, or else read row.literals",
    )

    companion object {
        val boolean = SqlType({ it as Boolean })

        /** Even a narrower column can hold a temporary id. */
        val integer = SqlType({ it as Long })
        val float = SqlType(
            { if (it is String) it.toDouble() else (it as Number).toDouble() },
            { if (it.isFinite()) it else "$it" },
        )
        val numeric = SqlType(
            { requireNotNull((it as String).toBigDecimalOrNull()) { "no BigDecimal is $it" } },
            BigDecimal::toString,
        )
        val text = SqlType({ it as String })
        val bytes = SqlType({ decodeBytes(it as String) }, ::encodeBytes)
        val json = SqlType({ Json((it as Map<*, *>)["\$json"] as String) }, { mapOf("\$json" to it.text) })

        /** A string, a number or a boolean, to compare with a part of a `jsonb` value. */
        val scalar = SqlType({ it })

        // Postgres's infinities are the MIN and MAX of each class, and its 24:00 is LocalTime.MAX.
        // Nanoseconds are cut off.
        val date = moment(LocalDate.MIN, LocalDate.MAX, LocalDate::parse, ::spellDay)
        val localTimestamp = moment(LocalDateTime.MIN, LocalDateTime.MAX, ::parseDayAndTime, ::spellDayAndTime)
        val timestamp = moment(Instant.MIN, Instant.MAX, { parseDayAndTime(it).toInstant(ZoneOffset.UTC) }) {
            spellDayAndTime(LocalDateTime.ofInstant(it, ZoneOffset.UTC)) + "Z"
        }
        val time = SqlType<LocalTime>(
            { if (it == "24:00:00") LocalTime.MAX else LocalTime.parse(it as String) },
            { if (it == LocalTime.MAX) "24:00:00" else CLOCK.format(it) },
        )

        fun <E : Any> label(make: (String) -> E, label: (E) -> String) = SqlType({ make(it as String) }, label)

        private fun <T : Any> moment(first: T, last: T, parse: (String) -> T, spell: (T) -> String): SqlType<T> {
            val ends = mapOf("-infinity" to first, "infinity" to last)
            val names = ends.entries.associate { it.value to it.key }
            return SqlType({ ends[it as String] ?: parse(it) }, { names[it] ?: spell(it) })
        }
    }
}

private class BoundedList<T>(private val items: List<T>, val lower: Any?) : AbstractList<T>() {
    override val size: Int get() = items.size

    override fun get(index: Int): T = items[index]
}

private val CLOCK = DateTimeFormatter.ofPattern("HH:mm:ss.SSSSSS", Locale.ROOT)

private fun spellDay(day: LocalDate): String {
    val year = if (day.year in 0..9999) "%04d" else "%+07d"
    return "$year-%02d-%02d".format(Locale.ROOT, day.year, day.monthValue, day.dayOfMonth)
}

private fun spellDayAndTime(moment: LocalDateTime) = spellDay(moment.toLocalDate()) + "T" + CLOCK.format(moment)

private fun parseDayAndTime(text: String) = LocalDateTime.parse(text.removeSuffix("Z"))

internal fun encodeBytes(bytes: ByteArray): String = buildString {
    append("\\x")
    for (byte in bytes) {
        append(Character.forDigit(byte.toInt() shr 4 and 15, 16))
        append(Character.forDigit(byte.toInt() and 15, 16))
    }
}

internal fun decodeBytes(text: String): ByteArray {
    require(text.startsWith("\\x")) { "it has another type" }
    return ByteArray(text.length / 2 - 1) {
        (text[2 * it + 2].digitToInt(16) * 16 + text[2 * it + 3].digitToInt(16)).toByte()
    }
}
