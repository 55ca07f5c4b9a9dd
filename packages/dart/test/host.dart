// What e2e/phones_test.go does for the programs that it runs.
import 'dart:io';

String _ask(String line) {
  print(line);
  return stdin.readLineSync()!;
}

String fetchToken({int user = 1, int seconds = 3600}) => _ask('token $user $seconds');

void exec(String sql) => _ask('exec $sql');

/// Returns when a query gives true.
void awaitSql(String sql) => _ask('await $sql');

void beKilled() => _ask('killed');
