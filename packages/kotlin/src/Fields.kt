package levada

/** A refusal by a node or by the client. */
class LevadaException(
    /** One of those in docs/errors.md and native/json.md, such as `forbidden`. */
    val code: String,
    /** Says what to do. It is meant for a developer, unless the code is `mutator`. */
    override val message: String,
) : Exception() {
    override fun equals(other: Any?): Boolean =
        other is LevadaException && other.code == code && other.message == message

    override fun hashCode(): Int = code.hashCode()

    override fun toString(): String = "LevadaException($code): $message"
}

internal const val CLOSED = "closed"

internal fun closedError() = LevadaException(CLOSED, "the client has been closed")

/** An object of the core's JSON, which may leave out what is false, zero or empty. */
internal typealias Fields = Map<String, Any?>

@Suppress("UNCHECKED_CAST")
internal fun <T> trusted(value: Any?): T = value as T

internal fun Fields.flag(name: String): Boolean = this[name] == true

internal fun Fields.count(name: String): Long = this[name] as Long? ?: 0

internal fun Fields.fields(name: String): Fields = trusted<Fields?>(this[name]).orEmpty()

internal fun <T> Fields.list(name: String): List<T> = trusted<List<T>?>(this[name]).orEmpty()

internal fun Fields.error(name: String = "error"): LevadaException? =
    trusted<Fields?>(this[name])?.let { LevadaException(it["code"] as String, it["message"] as String? ?: "") }

/** Leaves out the fields that are null. */
internal fun fieldsOf(vararg fields: Pair<String, Any?>): Fields = fields.filter { it.second != null }.toMap()
