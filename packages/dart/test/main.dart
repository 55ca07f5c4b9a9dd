// e2e/phones_test.go runs this twice against a node, with the types of testdata/phones in schema.dart.
import 'dart:async';
import 'dart:convert';
import 'dart:io';
import 'dart:isolate';
import 'dart:typed_data';

import 'package:levada/levada.dart';
import 'package:levada/src/arguments.dart';
import 'package:levada/src/native.dart';

import 'host.dart';
import 'schema.dart';

late String url, directory;

Future<void> main(List<String> args) async {
  url = args[0];
  directory = args[1];
  if (args[2] == 'first') return writesOfflineAndIsKilled();
  if (args[2] == 'full') return logsOutOnAFullDisk();
  for (final test in [
    sendsWhatAKilledProcessWrote,
    readsNestedRowsWithEveryChoice,
    keepsEveryValue,
    spellsAwkwardNames,
    followsUntilCancelled,
    usesIdsThatPostgresMakes,
    callsMutators,
    retriesAndDiscardsFailedWrites,
    preloadsAndUpdatesConditionally,
    makesConditionsOnWhatItWasGiven,
    keepsAnOutcomeUntilTheAppHasIt,
    renewsTokens,
    logsOut,
    refusesClearly,
    letsGoOfTheStoreWhenAnIsolateDies,
  ]) {
    print(test);
    await test();
  }
  print('all passed'); // and it exits by itself, since every client is closed
}

Future<Levada> open({String? store, FutureOr<String> Function() token = fetchToken, void Function(Outcome)? told}) =>
    Levada.open(urls: [url], directory: store, user: '1', token: token, onOutcome: told);

void same(Object? got, Object? want) {
  if ('$got' != '$want') throw StateError('got  $got\nwant $want');
}

Future<void> fails(String code, FutureOr<Object?> Function() action) async {
  try {
    await action();
  } on LevadaException catch (error) {
    return same(error.code, code);
  }
  throw StateError('want the error $code');
}

extension on Levada {
  Future<Saved> save(List<Op> ops) async => switch (await (await write(ops)).outcome) {
    final Saved saved => saved,
    Rejected(:final error) || Held(:final error) || Unknown(:final error) => throw error,
  };

  Future<List<String>> titles(Query<IssueRow> query) async => [for (final issue in await get(query)) issue.title];
}

Future<void> writesOfflineAndIsKilled() async {
  final levada = await open(store: directory);
  await levada.get(Queries.issues(project: 7));
  await levada.pause();
  await levada.write([IssueTable.insert(projectId: 8, title: 'Offline')]);
  await levada.write([IssueTable.insert(projectId: 8, title: '')]);
  same((levada.status.paused, levada.status.pendingWrites), (true, 2));
  beKilled();
}

Future<void> sendsWhatAKilledProcessWrote() async {
  final token = Completer<String>(), outcomes = <Type>[];
  final levada = await open(store: directory, token: () => token.future, told: (o) => outcomes.add(o.runtimeType));
  same((await levada.watch(Queries.issues(project: 7)).first).rows.length, 2);
  same((await levada.watch(Queries.issues(project: 8)).first).rows.first.title, 'Offline');
  same((levada.status.connected, levada.status.pendingWrites), (false, 2));
  token.complete(fetchToken());
  await levada.catchUp();
  same(outcomes.take(2).toList(), [Saved, Rejected]);
  same(await levada.titles(Queries.issues(project: 8)), ['Offline']);
  await levada.failedWrites.single.discard();
  await levada.close();
}

Future<void> readsNestedRowsWithEveryChoice() async {
  final levada = await open();
  final [first, second] = await levada.get(Queries.issues(project: 7));
  same((first.assignee?.name, first.comments.single.body, first.talk.count), ('Ben', 'On it', 1));
  same(first.has(r'$cursor'), false);
  same((second.assignee, second.comments, second.talk.count, second.has('assignee_id')), (null, '[]', 0, true));
  same(first.watchers.map((person) => (person.salary, person.has('salary'))).toList(), [(10, true), (null, false)]);

  same(await levada.titles(Queries.issues(project: 7, assignee: const Value(null))), [second.title]);
  same(await levada.titles(Queries.issues(project: 7, assignee: const Value(2))), [first.title]);
  same(await levada.titles(Queries.issues(project: 7, statuses: [])), '[]');
  same(await levada.titles(Queries.issues(project: 7, byTitle: true)), [first.title]);
  same(await levada.titles(Queries.issues(project: 7, order: IssuesOrder.titleDesc, limit: 1)), [second.title]);
  same(await levada.titles(Queries.issues(project: 7, order: IssuesOrder.titleDesc, after: second)), [first.title]);
  final paged = Queries.issues(project: 7, order: IssuesOrder.titleDesc, limit: 1);
  await for (final result in levada.watch(paged)) {
    if (result is CompleteResult && result.rows.length == 2) break;
    if (result case CompleteResult(hasMore: true)) await levada.loadMore(paged);
  }
  final year = (await levada.get(Queries.byYear(project: 7, zone: 'UTC'))).single;
  same((year.year?.year, year.sum), (first.createdAt!.year, 0));
  await levada.close();
}

Future<void> keepsEveryValue() async {
  const most = 9223372036854775807, least = -9223372036854775808;
  const words = 'é 😀 "\\\n', exact = '{"n":  1.50, "big": 12345678901234567890123}';
  final at = DateTime.utc(2026, 1, 31, 9, 30, 0, 0, 1), levada = await open();
  await levada.save([
    SampleTable.insert(
      id: most,
      amount: '12345678901234567890.10',
      ratio: double.nan,
      done: false,
      words: words,
      code: '00000000-0000-0000-0000-00000000000a',
      mood: Mood.inProgress,
      moods: [...Mood.values, null],
      list: List_.a,
      at: at.toLocal(),
      wall: DateTime(2026, 7, 1, 23, 59),
      day: DateTime(2026, 1, 31),
      clock: const Duration(hours: 9, seconds: 59, microseconds: 1),
      span: '1 day',
      data: Uint8List.fromList([0, 255]),
      doc: const Json.text(exact),
      tags: Json({
        'size': 3,
        'all': ['x', true],
      }),
      ids: [least, null],
      docs: [
        Json(null),
        null,
        Json([1]),
      ],
    ),
    SampleTable.insert(
      id: least,
      ratio: -0.0,
      at: SqlType.infinity,
      wall: DateTime.utc(-43, 3, 15),
      day: DateTime.utc(12026),
      clock: const Duration(hours: 24),
      data: Uint8List(0),
      doc: Json(null),
      ids: [],
      note: const Value(null),
    ),
  ]);
  awaitSql(
    "SELECT at = '2026-01-31 09:30:00.000001Z' AND wall = '2026-07-01 23:59' AND day = '2026-01-31' "
    "AND clock = '09:00:59.000001' AND data = '\\x00ff' AND docs[2] IS NULL AND docs[1] = 'null' FROM sample WHERE id > 0",
  );
  final [b, a] = await levada.get(Queries.samples());
  same((a.id, a.amount, a.ratio, a.done, a.words), (most, '12345678901234567890.10', double.nan, false, words));
  same((a.mood == Mood.inProgress, a.moods, a.list), (true, [...Mood.values, null], 'a'));
  same((a.at, a.wall, a.day), (at, DateTime.utc(2026, 7, 1, 23, 59), DateTime.utc(2026, 1, 31)));
  same((a.clock, a.span, a.data, a.doc, a.ids), ('9:00:59.000001', '1 day', [0, 255], exact, [least, null]));
  same((a.docs?.map((doc) => doc?.text.length), a.note, a.twice), ('(4, null, 3)', 'none', '24691357802469135780.20'));
  same(
    (b.id, b.ratio, b.at, b.wall, b.day),
    (least, -0.0, SqlType.infinity, DateTime.utc(-43, 3, 15), DateTime.utc(12026)),
  );
  same(
    (b.clock?.inHours, b.data, b.doc == Json(null), b.tags == null, b.ids, b.note),
    (24, '[]', true, true, '[]', null),
  );

  for (final query in [
    Queries.samples(id: most),
    Queries.samples(at: at),
    Queries.samples(in_: [Mood.inProgress, Mood.null_]),
    Queries.samples(ids: [least]),
    Queries.samples(tags: ['x', true]),
    Queries.samples(limit_: 3),
  ]) {
    same((await levada.get(query)).single == a, true);
  }
  await levada.save([SampleTable.update(id: most, words: const Value(null), ratio: const Value(1))]);
  final updated = (await levada.get(Queries.samples(id: most))).single;
  same((updated.words, updated.ratio, updated.done), (null, 1.0, false));

  exec("ALTER TYPE mood ADD VALUE 'later'");
  exec("INSERT INTO sample (id, mood, ids, docs) VALUES (1, 'later', '{{1},{2}}', '[0:0]={1}')");
  await levada.catchUp();
  final later = (await levada.get(Queries.samples(id: 1))).single;
  same((later.mood?.label, later.docs, later.literals['ids']), ('later', '[1]', '[[1], [2]]'));
  await fails('bad_value', () => later.ids);
  await levada.close();
}

Future<void> spellsAwkwardNames() async {
  final levada = await open();
  await levada.save([
    OrderLineTable.insert(
      n2nd: 1,
      class_: 'a',
      in_: 'b',
      int_: 2,
      toString_: 'c',
      has: 'd',
      u540d: 'e',
      aBCD: 'f',
      n: 'g',
    ),
  ]);
  awaitSql(r'''SELECT "名" = 'e' AND "a $b ""c"" \d" = 'f' AND "%" = 'g' FROM "Order Line"''');
  same((await levada.get(Queries.hiding())).first.issueId?.title, 'Fix the login');
  final line = (await levada.get(Queries.class_())).single;
  same([line.n2nd, line.class_, line.in_, line.int_, line.toString_, line.has_, line.aBCD], '[1, a, b, 2, c, d, f]');
  await levada.close();
}

Future<void> followsUntilCancelled() async {
  final levada = await open(), query = Queries.issues(project: 9);
  same(levada.watch(query) == levada.watch(Queries.issues(project: 9)), true);
  final seen = <QueryResult<IssuesItem>>[];
  final subscription = levada.watch(query).listen(seen.add);
  Future<void> add(String title) {
    exec("INSERT INTO issue (project_id, title) VALUES (9, '$title')");
    return levada.catchUp();
  }

  await levada.get(query);
  await add('a');
  final kept = seen.last.rows.single;
  await add('b');
  same(
    (seen.first is PartialResult, seen.last is CompleteResult, identical(seen.last.rows.first, kept)),
    (true, true, true),
  );

  subscription.pause();
  seen.clear();
  await add('c');
  await add('d');
  subscription.resume();
  await levada.catchUp();
  same(seen.map((result) => result.rows.length).toList(), [4]);

  await subscription.cancel();
  await levada.watch(query).listen(seen.add).cancel();
  await add('e');
  same(seen.length, 1);

  final ends = [levada.watch(query).drain<void>(), levada.statusChanges.drain<void>()];
  await levada.pause();
  final unsent = await levada.write([IssueTable.delete(id: kept.id)]);
  await levada.close();
  await Future.wait(ends);
  same((await unsent.outcome as Unknown).error.code, 'closed');
  await fails('closed', () => levada.get(query));
  await levada.close();
}

Future<void> usesIdsThatPostgresMakes() async {
  final levada = await open(), query = Queries.issues(project: 10);
  await levada.get(query);
  await levada.pause();
  var shown = <IssuesItem>[];
  levada.watch(query).listen((result) => shown = result.rows);
  final id = await levada.temporaryId();
  final write = await levada.write([
    IssueTable.insert(temporaryId: id, projectId: 10, title: 'New'),
    CommentTable.insert(issueId: id, body: 'First'),
  ]);
  final pending = shown.single;
  same((pending.id, pending.status, pending.createdAt, pending.has('created_at')), (id, null, null, false));
  same((write.temporaryIds.first, pending.comments.single.body), (id, 'First'));
  await levada.resume();
  final saved = await write.outcome as Saved;
  same((shown.single.id, shown.single.has('created_at'), shown.single.talk.count), (saved.ids[id], true, 1));
  await levada.close();
}

Future<void> callsMutators() async {
  same(decodeArguments(jsonDecode('[' * 9000 + ']' * 9000)) is List, true);
  final levada = await open(), query = Queries.issues(project: 10);
  final id = (await levada.get(query)).single.id;
  await levada.pause();
  final args = {
    'id': BigInt.from(id),
    'data': Uint8List.fromList([1]),
    r'$bigint': 'mine',
  };
  final write = await levada.mutate('close', args, guess: [IssueTable.update(id: id, status: 8)]);
  same((await levada.watch(query).first).rows.single.status, 8);
  await levada.resume();
  final value = (await write.outcome as Saved).value as Map<String, Object?>;
  same((value, value['id'] is BigInt, (await levada.get(query)).single.status), (args, true, 9));

  const exact = r'{"hash": 12345678901234567890, "rate": 1.123456789012345678, "$bytes": "mine"}';
  await (await levada.mutate('close', {'id': BigInt.from(id), 'doc': const Json.text(exact)})).outcome;
  awaitSql("SELECT count(*) = 1 FROM call WHERE args->'doc' = '${exact.replaceAll(r'$', r'$$')}'");

  await (await levada.mutate('close', {'id': BigInt.zero})).outcome;
  final failed = levada.failedWrites.single;
  same((failed.mutator, failed.args, failed.error.message), ('close', {'id': 0}, 'There is no such issue.'));
  await levada.close();
}

Future<void> retriesAndDiscardsFailedWrites() async {
  final levada = await open(), counts = <int>[];
  levada.failedWritesChanges.listen((list) => counts.add(list.length));
  await fails('constraint', () => levada.save([IssueTable.insert(projectId: 11, title: 'Orphan', assigneeId: 3)]));
  await fails('not_found', () => levada.save([IssueTable.update(id: 0, title: 'Nothing')]));
  final [orphan, nothing] = levada.failedWrites;
  same((orphan.held, orphan.ops.single.kind, orphan.ops.single.row['title']), (false, OpKind.insert, 'Orphan'));
  exec("INSERT INTO person VALUES (3, 'Cy')");
  same(await (await orphan.retry()).outcome is Saved, true);
  await nothing.discard();
  await fails('not_kept', nothing.retry);
  same(counts, [0, 1, 2, 1, 0]);
  await levada.close();
}

Future<void> preloadsAndUpdatesConditionally() async {
  final levada = await open(), preloaded = StreamIterator(levada.preload(Queries.issues(project: 8)));
  while (await preloaded.moveNext() && preloaded.current is! CompleteResult) {}
  await levada.pause();
  final issue = (await levada.watch(Queries.issues(project: 8, limit: 1)).first).rows.single;
  same((preloaded.current.rows, await levada.isPending('issue', {'id': issue.id})), ('[]', false));
  exec('UPDATE issue SET status = 1 WHERE project_id = 8');
  final write = await levada.write([
    IssueTable.update(id: issue.id, status: 2).ifUnchanged(['status']),
  ]);
  same(await levada.isPending('issue', {'id': issue.id}), true);
  await levada.resume();
  same((await write.outcome as Rejected).error.code, 'changed');
  same(levada.failedWrites.single.ops.single.kind, OpKind.update);
  same(await (await levada.failedWrites.single.retry(anyway: true)).outcome is Saved, true);
  await preloaded.cancel();
  await levada.close();
}

Future<void> makesConditionsOnWhatItWasGiven() async {
  final levada = await open(), results = StreamIterator(levada.watch(Queries.issues(project: 8, limit: 1)));
  while (await results.moveNext() && results.current is! CompleteResult) {}
  final first = results.current.rows.single;
  Future<Write> retitle(String title, [SyncedRow? seen]) => levada.write([
    IssueTable.update(id: first.id, title: title).ifUnchanged(['title'], seen: seen).ifUnchanged(['status']),
  ]);
  Future<String> outcomeOf(Future<Write> write) async => '${(await (await write).outcome).runtimeType}';
  Future<void> showing(String title) async {
    while (await results.moveNext() && results.current.rows.single.title != title) {}
  }

  exec("UPDATE issue SET title = 'Theirs' WHERE id = ${first.id}");
  await levada.catchUp();
  same(await outcomeOf(retitle('Unaware')), 'Rejected');
  await showing('Theirs');
  same(await outcomeOf(retitle('From a form', first)), 'Rejected');

  await levada.pause();
  final pending = retitle('Alike');
  await showing('Alike');
  final form = results.current.rows.single;
  exec("UPDATE issue SET title = 'Alike', status = 3 - status WHERE id = ${first.id}");
  await levada.resume();
  same(await outcomeOf(pending), 'Rejected');
  await results.moveNext();
  final onForm = IssueTable.update(id: first.id, title: 'On a rejected write').ifUnchanged(['title'], seen: form);
  same(await outcomeOf(levada.write([onForm])), 'Rejected');
  same(await outcomeOf(retitle('Aware')), 'Saved');
  await results.cancel();
  await levada.close();
}

Future<void> keepsAnOutcomeUntilTheAppHasIt() async {
  final (store, afterAKill) = ('$directory/untold', '$directory/untold-copy');
  final levada = await open(
    store: store,
    told: (_) {
      sleep(const Duration(milliseconds: 100)); // in which the worker could go on
      Process.runSync('cp', ['-R', store, afterAKill]);
    },
  );
  final write = await levada.write([IssueTable.insert(projectId: 12, title: 'Untold')]);
  var settled = false; // which may come a moment after the status
  unawaited(write.outcome.then((_) => settled = true));
  while (!settled) {
    await Future.wait([for (var i = 0; i < 100; i++) levada.temporaryId()]);
  }
  await levada.close();
  final told = <int>[];
  final copy = await open(store: afterAKill, token: () => Completer<String>().future, told: (o) => told.add(o.write));
  await copy.pause(); // stored outcomes come with the core's first step, which may follow the open
  await copy.close();
  same(told, [write.id]);
}

Future<void> logsOutOnAFullDisk() async {
  final store = '$directory/full', levada = await open(store: store, token: () => Completer<String>().future);
  await fails('disk_full', () async {
    while (true) {
      await levada.write([IssueTable.insert(projectId: 1, title: 'x' * 100000)]);
    }
  });
  await levada.logout(discardUnsaved: true);
  same(Directory(store).listSync(), '[]');
  print('logged out');
}

Future<void> renewsTokens() async {
  var calls = 0;
  final renewed = Completer<void>();
  final levada = await open(
    token: () {
      if (++calls == 1) throw const SocketException('no network');
      if (calls == 3) renewed.complete();
      return fetchToken(seconds: calls == 2 ? 3 : 3600);
    },
  );
  await levada.statusChanges.firstWhere((status) => status.tokenError is SocketException);
  await renewed.future;
  await levada.catchUp();
  same((levada.status.connected, levada.status.tokenError), (true, null));
  await levada.close();
}

Future<void> logsOut() async {
  final store = '$directory/logout', levada = await open(store: store);
  await levada.get(Queries.issues(project: 7));
  await levada.pause();
  await levada.write([IssueTable.update(id: 1, title: 'Never sent')]);
  await fails('unsaved', levada.logout);
  same(levada.status.pendingWrites, 1);
  await levada.logout(discardUnsaved: true);
  await fails('closed', levada.resume);
  for (final file in Directory(store).listSync(recursive: true).whereType<File>()) {
    same((file.path, file.lengthSync()), (file.path, 0));
  }
}

Future<void> refusesClearly() async {
  await fails('no_library', () => Levada.open(urls: [url], directory: null, library: 'nothing.so'));
  await fails('bad_request', () => Levada.open(urls: [], directory: null));
  final levada = await open(store: directory);
  await fails('in_use', () => open(store: directory));
  for (var tries = 0; tries < 2; tries++) {
    await fails(
      'mine',
      () => levada.get(Query('{"from": "Order Line"}', (_) => throw const LevadaException('mine', ''))),
    );
    await levada.catchUp();
  }
  await fails('bad_request', () => levada.get(Query('{', SyncedRow.new)));
  await fails('bad_query', () => levada.get(Query(jsonEncode({'from': 'nothing'}), SyncedRow.new)));
  same(levada.status.outdated, null);
  await fails('undeclared', () => levada.get(Query('{"from": "watcher"}', SyncedRow.new)));
  same(levada.status.outdated?.code, 'undeclared');
  await levada.close();
}

Future<void> letsGoOfTheStoreWhenAnIsolateDies() async {
  final (urls, store) = ([url], directory);
  // Flutter's hot restart ends the worker's own isolate.
  await Isolate.run(() {
    orphan = NativeClient(null, jsonEncode({'addrs': urls, 'directory': store, 'user': '1'}), ReceivePort().sendPort);
  });
  await Isolate.run(() => openWhenFree(urls, store).then((_) {}));
  await (await openWhenFree(urls, store)).close();
}

NativeClient? orphan;

Future<Levada> openWhenFree(List<String> urls, String store) async {
  while (true) {
    try {
      return await Levada.open(urls: urls, directory: store, user: '1', token: () => Completer<String>().future);
    } on LevadaException catch (error) {
      same(error.code, 'in_use');
    }
  }
}
