// What e2e/phones_test.go does for the programs that it runs.

@Synchronized
private fun ask(line: String): String {
    System.out.write("$line\n".toByteArray())
    System.out.flush()
    return readln()
}

fun fetchToken(user: Int = 1, seconds: Int = 3600) = ask("token $user $seconds")

fun exec(sql: String) = ask("exec $sql")

/** Returns when a query gives true. */
fun awaitSql(sql: String) = ask("await $sql")

fun beKilled() = ask("killed")
