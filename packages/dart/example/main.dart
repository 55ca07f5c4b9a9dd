import 'dart:convert';
import 'dart:io';
import 'dart:math';

import 'package:levada/levada.dart';

import 'schema.dart';

const user = 1, project = 2;

Future<void> main(List<String> urls) async {
  final levada = await Levada.open(urls: urls, directory: '.levada', user: '$user', token: demoToken);
  levada.statusChanges.map((status) => status.connected).distinct().listen((up) => print(up ? 'Online' : 'Offline'));
  levada.watch(Queries.projectIssues(project: project, limit: 5)).listen(draw);

  await for (final title in stdin.transform(utf8.decoder).transform(const LineSplitter())) {
    final id = (1 << 40) + Random.secure().nextInt(1 << 32);
    final write = await levada.write([IssueTable.insert(id: id, projectId: project, creatorId: user, title: title)]);
    write.outcome.then((outcome) => print(describe(outcome, title))).ignore();
  }
  await levada.close();
}

/// A real app asks its own backend.
Future<String> demoToken() async => '${(await Process.run('levada', ['token', '--user', '$user'])).stdout}'.trim();

void draw(QueryResult<ProjectIssuesItem> result) {
  if (result case RefusedResult(:final error)) print(error);
  print('');
  for (final issue in result.rows) {
    print('  ${issue.title} (${issue.assignee?.name ?? 'nobody'})');
  }
}

String describe(Outcome outcome, String title) => switch (outcome) {
  Saved() => 'Saved: $title',
  Rejected(:final error) || Held(:final error) => 'Not saved: $title: ${error.message}',
  Unknown() => 'Not known to be saved: $title',
};
