package levada

import java.math.BigDecimal
import java.math.BigInteger
import java.time.Instant
import kotlinx.coroutines.Deferred

/** A change to one row. `levada generate` writes functions that make these, such as `IssueTable.insert`. */
class Op private constructor(internal val fields: Fields, private val types: Map<String, String> = emptyMap()) {
    enum class Kind { INSERT, UPDATE, UPSERT, DELETE }

    val kind: Kind get() = Kind.entries.first { it.name.lowercase() in fields }
    val table: String get() = fields[kind.name.lowercase()] as String

    /** The key and the columns to set, as in [SyncedRow.literals]. */
    val row: Map<String, Any?> get() = fields.fields("row")

    /**
     * Has an update or a delete rejected as `changed`, if somebody else has changed these columns since the app was
     * given them. That is in the latest result that it has collected, unless [seen] is the row on which the write was
     * made. Give that for a form, and if another thread collects the results. A further call adds columns.
     */
    fun ifUnchanged(vararg columns: String, seen: SyncedRow? = null): Op {
        val row = seen?.literals?.let { fieldsOf("row" to it, "types" to types, "pending" to (it as? Shown)?.pending) }
        val condition = fieldsOf("if_unchanged" to fields.list<String>("if_unchanged") + columns, "seen_row" to row)
        return Op(fields + condition, types)
    }

    override fun toString(): String = "$kind $table $row"

    /**
     * `types` has those in Postgres for which the values were made. If a migration changes one, a node can convert
     * the value.
     */
    companion object {
        /** If Postgres makes the row's key, name that column as [serial]. */
        fun insert(
            table: String,
            row: Map<String, Any?>,
            types: Map<String, String> = emptyMap(),
            serial: String? = null,
        ): Op = of("insert", table, row, types, serial)

        /** Is rejected if there is no such row. */
        fun update(table: String, row: Map<String, Any?>, types: Map<String, String> = emptyMap()): Op =
            of("update", table, row, types)

        fun upsert(table: String, row: Map<String, Any?>, types: Map<String, String> = emptyMap()): Op =
            of("upsert", table, row, types)

        fun delete(table: String, row: Map<String, Any?>, types: Map<String, String> = emptyMap()): Op =
            of("delete", table, row, types)

        private fun of(verb: String, table: String, row: Fields, types: Map<String, String>, serial: String? = null) =
            Op(
                fieldsOf(
                    verb to table,
                    "row" to row.toMap(),
                    "types" to types.filterKeys { it in row },
                    "serial" to serial,
                ),
                types,
            )

        internal fun read(fields: Fields) = Op(fields)
    }
}

/** A write that is stored on the device, and shown in its queries. */
class Write internal constructor(
    /** Names it in its [Outcome] and among the failed writes, also after a restart. */
    val id: Long,
    /** One for each insert whose key Postgres makes. Later writes may use them in place of the real ids. */
    val temporaryIds: List<Long>,
    private val settled: Deferred<Outcome>,
) {
    /** Waits for as long as the device is offline. To cancel the wait does not cancel the write. */
    suspend fun outcome(): Outcome = settled.await()
}

/** What became of a write. */
sealed interface Outcome {
    /** Its [Write.id]. */
    val write: Long

    /** Postgres has committed it. [ids] has the real ids by the temporary ones, and [value] what a mutator returned. */
    data class Saved(override val write: Long, val ids: Map<Long, Long> = emptyMap(), val value: Any? = null) : Outcome

    /** It was not applied, and is among the failed writes. */
    data class Rejected(override val write: Long, val error: LevadaException) : Outcome

    /**
     * A restore of Postgres has lost something that it rested on. It is among the failed writes, for a person to
     * decide.
     */
    data class Held(override val write: Long, val error: LevadaException) : Outcome

    /** It may or may not be applied. With the code `closed` it is still in the store, and the next client sends it. */
    data class Unknown(override val write: Long, val error: LevadaException) : Outcome
}

internal fun readOutcome(event: Fields): Outcome {
    val write = event.count("write")
    val ids = event.fields("ids").entries.associate { (temporary, real) -> temporary.toLong() to real as Long }
    return when (event["state"]) {
        "saved" -> Outcome.Saved(write, ids, decodeArguments(event["value"]))
        "rejected" -> Outcome.Rejected(write, event.error()!!)
        "held" -> Outcome.Held(write, event.error()!!)
        else -> Outcome.Unknown(write, event.error()!!)
    }
}

/** A write that needs a person. Only the latest 10,000 rejected ones are kept. */
class FailedWrite internal constructor(private val client: Levada, private val fields: Fields) {
    /** Its [Write.id]. */
    val id: Long get() = fields.count("write")
    val error: LevadaException get() = fields.error()!!

    /** It was not rejected, but a restore of Postgres has lost something that it rested on. */
    val held: Boolean get() = fields.flag("held")

    /** An earlier try may have been applied, so look for its effect before you retry. */
    val maybeSaved: Boolean get() = fields.flag("maybe_saved")

    /** Its contents are [ops], or else [mutator] and [args]. */
    val ops: List<Op> get() = fields.list<Fields>("ops").map(Op::read)
    val mutator: String? get() = fields["name"] as String?
    val args: Any? get() = decodeArguments(fields["args"])

    /**
     * Takes it off the list and queues it again. Retry in the list's order, so that temporary ids reach their rows.
     * With [anyway], it drops the conditions of [Op.ifUnchanged].
     */
    suspend fun retry(anyway: Boolean = false): Write = client.track("do" to "retry", "write" to id, "anyway" to anyway)

    suspend fun discard(): Unit = client.tell("do" to "discard", "write" to id)
}

// A field of the app's own that is named like a tag travels with a further $.
private val LIKE_TAG = Regex("[$]+(bigint|bytes)")

private val NAME_LIKE_TAG = Regex("""([{,]\s*")([$]+(?:bigint|bytes)"\s*:)""")

private fun isLikeTag(name: Any?) = name is String && LIKE_TAG.matches(name)

/** Spells a mutator's arguments as a backend reads them. */
internal fun encodeArguments(value: Any?): Any? = when (value) {
    is BigInteger -> mapOf("\$bigint" to "$value")

    is ByteArray -> mapOf("\$bytes" to encodeBytes(value))

    is Instant -> "$value"

    is BigDecimal -> "$value"

    // Decoding would round its numbers, and serves only to check that it is one value.
    is Json -> value.value.let { Json(NAME_LIKE_TAG.replace(value.text) { it.groupValues.drop(1).joinToString("$") }) }

    is Iterable<*> -> value.map(::encodeArguments)

    is Map<*, *> -> value.entries.associate { (name, field) ->
        (if (isLikeTag(name)) "\$$name" else name) to
            encodeArguments(field)
    }

    else -> value
}

/** Reads a mutator's arguments, or what it returned. */
private fun decodeArguments(value: Any?): Any? = when (value) {
    is List<*> -> value.map(::decodeArguments)

    is Map<*, *> ->
        (value["\$bigint"] as? String)?.toBigInteger()
            ?: (value["\$bytes"] as? String)?.let(::decodeBytes)
            ?: trusted<Fields>(value).entries.associate { (name, field) ->
                (if (name.startsWith("$$") && isLikeTag(name)) name.drop(1) else name) to decodeArguments(field)
            }

    else -> value
}
