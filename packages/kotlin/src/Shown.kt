package levada

/** A row's literals, with the writes that were pending when it came. A condition that has seen the row names those. */
internal class Shown(literals: Fields, val pending: Any) : LinkedHashMap<String, Any?>(literals)

/** Returns a result's event with its new rows as [Shown], if writes are pending. */
internal fun withPending(event: Fields): Fields {
    val pending = event["pending"] ?: return event
    fun mark(rows: Any?): Any? = (rows as? List<*>)?.map { row ->
        if (row is Map<*, *>) Shown(trusted<Fields>(row).mapValues { mark(it.value) }, pending) else row
    } ?: rows
    return event + ("rows" to mark(event["rows"]))
}

/** Returns a row's literals without a field, and still [Shown] if they were. */
internal fun Fields.without(name: String): Fields = when {
    name !in this -> this
    this is Shown -> Shown(this - name, pending)
    else -> this - name
}
