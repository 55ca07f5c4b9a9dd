-- A prime stride visits every agent once, so any run of clients is spread over the tenants as the agents are.
WITH client AS (SELECT n, holder(n * 1000003) AS a FROM generate_series(:first::bigint, :last) n),
desk AS (
  SELECT n, a, ARRAY(SELECT t FROM (
    SELECT id, customer_email, updated_at, visibility, assignee_id FROM ticket
    WHERE team_id = team_of(a) ORDER BY updated_at DESC LIMIT 40) r, to_json(r) t) AS latest
  FROM client
)
SELECT json_build_object(
  'claims', json_build_object(
    'sub', id_of('agent', a), 'tenant', tenant_of(a),
    'teams', ARRAY(SELECT team_id FROM team_member WHERE agent_id = id_of('agent', a)),
    'refund_limit', CASE WHEN a % 10 = 0 THEN '2500.00' ELSE '150.50' END),
  'panes', json_strip_nulls(json_build_object(
    'shell', json_build_array(json_build_object('team', team_of(a))),
    'queue', (SELECT json_agg(json_build_object(
                'team', team_of(CASE WHEN a % 5 = 0 AND k = 0 THEN neighbour(a) ELSE a END),
                'tag', tag(chance(n * 4 + k, 60)), 'stake', (ARRAY[100, 250.5, 1000, 2000])[1 + k],
                'before', latest[25 + 5 * k] -> 'updated_at'))
              FROM generate_series(0, 3) k),
    -- Mostly tickets that the agent can read; now and then a link to one that is somebody else's private one.
    'ticket', (SELECT json_agg(json_build_object('ticket', t -> 'id', 'customer', t -> 'customer_email'))
               FROM unnest(latest) WITH ORDINALITY AS l (t, place)
               WHERE (place + n) % 2 = 0 AND (t ->> 'visibility' <> 'private' OR place <= 4)),
    'search', (SELECT json_agg(json_build_object(
                 'team', team_of(a), 'text', '%' || left(upper(term(chance(n * 8 + k, 61))), 2 + k % 4) || '%'))
               FROM generate_series(0, 7) k WHERE n % 4 = 0))))
FROM desk
ORDER BY n;
