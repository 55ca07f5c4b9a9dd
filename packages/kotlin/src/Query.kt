package levada

private const val CURSOR = "\$cursor"

/**
 * One row of a result. `levada generate` writes subclasses that have a property for each column and relation.
 *
 * Rows are equal if their values are. One that a change does not touch stays the same object.
 */
open class SyncedRow(
    /** By the names that the app knows, in the forms of native/json.md. */
    val literals: Map<String, Any?>,
) {
    /** Its place in a page. An app passes [literals] on as values, so those have nothing else. */
    internal var cursor: Any? = null

    /**
     * Whether the row has a value for a column, be that NULL. It has none if a rule hides the column, or if a pending
     * write has left it to Postgres.
     */
    fun has(column: String): Boolean = column in literals

    protected fun <R> related(name: String, make: (Map<String, Any?>) -> R): List<R> =
        literals.list<Fields>(name).map(make)

    override fun equals(other: Any?): Boolean =
        other is SyncedRow && other.javaClass == javaClass && other.literals == literals

    override fun hashCode(): Int = literals.hashCode()

    override fun toString(): String = javaClass.simpleName + literals
}

/**
 * A question for [Levada.watch]. `levada generate` writes a function that makes one, for each declared query.
 * By hand, give it the JSON of a declaration or of an ordinary query, and `::SyncedRow`.
 * With `knows`, the JSON that native/json.md describes, rows keep those names and types whatever is migrated.
 */
class Query<out R : SyncedRow>(
    declaration: String,
    private val makeRow: (Map<String, Any?>) -> R,
    params: Map<String, Any?> = emptyMap(),
    filters: List<Int> = emptyList(),
    order: Int = 0,
    limit: Int? = null,
    after: SyncedRow? = null,
    knows: String? = null,
) {
    init {
        require(limit == null || limit > 0) { "a limit must be positive" }
    }

    internal val request = fieldsOf(
        "do" to "open",
        "declaration" to Json(declaration),
        "params" to params,
        "filters" to filters,
        "order" to order,
        "limit" to limit,
        "after" to after?.let { it.literals + fieldsOf(CURSOR to it.cursor) },
        "knows" to knows?.let(::Json),
    )

    /** The result that an event makes of the rows before it. */
    internal fun apply(event: Fields, before: List<@UnsafeVariance R>): QueryResult<R> {
        val rows = buildList {
            for (part in event.list<Any>("rows")) {
                if (part is List<*>) {
                    val (from, count) = part.map { (it as Long).toInt() }
                    addAll(before.subList(from, from + count))
                } else {
                    val fields: Fields = trusted(part)
                    add(makeRow(fields.without(CURSOR)).also { it.cursor = fields[CURSOR] })
                }
            }
        }
        return when (event["state"]) {
            "complete" -> QueryResult.Complete(rows, event.flag("more"))
            "refused" -> QueryResult.Refused(rows, event.error("reason")!!)
            else -> QueryResult.Partial(rows, event.error("reason"))
        }
    }

    override fun equals(other: Any?): Boolean =
        other is Query<*> && other.request == request && other.makeRow == makeRow

    override fun hashCode(): Int = request.hashCode()
}

/** What a query shows at one moment, with the pending writes on top. */
sealed interface QueryResult<out R : SyncedRow> {
    /** An aggregate has one for each group, or just one. */
    val rows: List<R>

    /** The rows that the device has. There may be others. [reason] is why it takes long, if a node has said so. */
    data class Partial<out R : SyncedRow>(override val rows: List<R>, val reason: LevadaException? = null) :
        QueryResult<R>

    /**
     * All the rows, as of the last time that the device was connected. With [hasMore], the query is paged and its last
     * page is full, so [Levada.loadMore] may add rows.
     */
    data class Complete<out R : SyncedRow>(override val rows: List<R>, val hasMore: Boolean = false) : QueryResult<R>

    /** A node will not run the query, or its rows do not fit the app's types. It is tried again while it is watched. */
    data class Refused<out R : SyncedRow>(override val rows: List<R>, val error: LevadaException) : QueryResult<R>
}
