SET jit = off;
SET synchronous_commit = off;

INSERT INTO tenant
SELECT tenant_of(a), initcap(tenant_of(a)), NULL,
       jsonb_build_object('sla_hours', 4 + a % 20, 'channels', '["mail", "chat"]'::jsonb)
FROM generate_series(1 + :part, agents(), :parts) a
WHERE a = 1 OR tenant_of(a) <> tenant_of(a - 1);

INSERT INTO team
SELECT team_of(a), tenant_of(a), 'Desk ' || a, time '06:00' + a % 8 * interval '30 minutes'
FROM generate_series(1 + :part, agents(), :parts) a
WHERE a = team_start(a);

INSERT INTO agent
SELECT id_of('agent', a), tenant_of(a), 'Agent ' || a, (ARRAY['en', 'de', 'ja'])[1:1 + a % 3], chance(a, 10) < 0.2
FROM generate_series(1 + :part, agents(), :parts) a;

INSERT INTO team_member
SELECT DISTINCT team_of(there), id_of('agent', a), ago(chance(a, 11))::date
FROM generate_series(1 + :part, agents(), :parts) a,
     unnest(ARRAY[a, CASE WHEN a % 5 = 0 THEN neighbour(a) ELSE a END]) there;

INSERT INTO customer
SELECT tenant_of(holder(c)), email(c), 'Customer ' || c, (ARRAY['PT', 'DE', 'JP', 'US', NULL])[1 + c % 5],
       CASE WHEN chance(c, 12) < 0.8 THEN 2 * chance(c, 13) - 1 END,
       jsonb_build_object('plan', tag(chance(c, 14)), 'seats', c % 40)
FROM generate_series(:part, 6 * agents() - 1, :parts) c;

INSERT INTO "order"
SELECT tenant_of(holder(o)), o, customer_of(holder(o), chance(o, 15)), ago(chance(o, 16))::date,
       5 + 2000 * chance(o, 17) ^ 4, 0, ARRAY[1 + o % 3, 1 + o % 7]
FROM generate_series(:part, 8 * agents() - 1, :parts) o;

INSERT INTO article
SELECT tenant_of(a), 'kb-' || a, CASE WHEN chance(a, 18) < 0.2 THEN team_of(a) END, id_of('agent', a),
       chance(a, 19) < 0.9, chance(a, 20), headline(-a), prose(-a, 12)
FROM generate_series(1 + :part, agents(), :parts) a;

INSERT INTO ticket
SELECT id_of('ticket', t), tenant_of(a), team_of(a), customer_of(a, chance(t, 21)),
       CASE WHEN chance(t, 22) < 0.85 THEN id_of('agent', teammate(a, chance(t, 23))) END,
       ('{new,open,open,waiting,solved,solved,closed,closed}'::status[])[1 + floor(8 * chance(t, 24))],
       ('{normal,normal,low,high,urgent}'::urgency[])[1 + floor(5 * chance(t, 25))],
       (CASE WHEN chance(t, 26) < 0.12 THEN 'private'
             WHEN chance(t, 26) < 0.75 THEN 'team' ELSE 'tenant' END)::visibility,
       chance(t, 27) < 0.01, false, CASE WHEN chance(t, 28) < 0.6 THEN 5000 * chance(t, 29) ^ 3 END,
       ago(chance(t, 30)), ago(chance(t, 30) * chance(t, 31)),
       CASE WHEN chance(t, 32) < 0.7 THEN ago(chance(t, 33)) END,
       headline(t * 4), CASE WHEN t % 3 = 0 THEN ARRAY[email(t), email(t + 1)] ELSE '{}' END,
       jsonb_build_object('channel', 'mail', 'product', term(chance(t, 34)), 'build', t % 1000),
       CASE WHEN chance(t, 35) < 0.02 THEN pasted_log(t) ELSE prose(t * 4, 1 + (t % 7)::int) END
FROM (SELECT t, holder(t) AS a FROM generate_series(:part, 16 * agents() - 1, :parts) t OFFSET 0) dealt;

INSERT INTO message
SELECT id_of('message', m), id_of('ticket', t),
       CASE WHEN voice <> 'customer' THEN id_of('agent', teammate(holder(t), chance(m, 36))) END,
       CASE WHEN voice = 'whisper' THEN id_of('agent', teammate(holder(t), chance(m, 37))) END,
       voice, ago(chance(t, 30) * chance(m, 38)), prose(m * 4, 1),
       CASE WHEN m % 10 = 0 THEN jsonb_build_array(jsonb_build_object('name', 'scan.pdf', 'bytes', m % 900000)) END
FROM (SELECT m, floor(16 * agents() * chance(m, 39))::bigint AS t,
             ('{customer,customer,reply,reply,reply,reply,note,whisper}'::voice[])
               [1 + floor(8 * chance(m, 40))] AS voice
      FROM generate_series(:part, 32 * agents() - 1, :parts) m OFFSET 0) drawn;

INSERT INTO ticket_tag
SELECT id_of('ticket', t), tag FROM generate_series(:part, 16 * agents() - 1, :parts) t,
     LATERAL (SELECT tag(chance(t, 41)) WHERE chance(t, 42) < 0.8
              UNION SELECT tag(chance(t, 43)) WHERE chance(t, 44) < 0.3) tags;

INSERT INTO seen
SELECT id_of('ticket', t), id_of('agent', teammate(holder(t), (chance(t, 45) + reader) / 3)), ago(chance(t, 30) / 2)
FROM generate_series(:part, 16 * agents() - 1, :parts) t, generate_series(0, 2) reader
WHERE chance(t, 46 + reader) < 0.4
ON CONFLICT DO NOTHING;

INSERT INTO share
SELECT id_of('ticket', t), id_of('agent', teammate(neighbour(holder(t)), chance(t, 50))), chance(t, 51) < 0.5
FROM generate_series(:part, 16 * agents() - 1, :parts) t
WHERE chance(t, 52) < 0.15;

INSERT INTO recusal
SELECT id_of('ticket', t), id_of('agent', teammate(holder(t), chance(t, 53)))
FROM generate_series(:part, 16 * agents() - 1, :parts) t
WHERE chance(t, 54) < 0.05;

INSERT INTO snooze
SELECT id_of('ticket', t), id_of('agent', teammate(holder(t), chance(t, 23))), ago(chance(t, 30) / 2)
FROM generate_series(:part, 16 * agents() - 1, :parts) t
WHERE chance(t, 55) < 0.1;

INSERT INTO draft
SELECT id_of('agent', teammate(holder(t), chance(t, 23))), id_of('ticket', t), headline(t), ago(chance(t, 30) / 2)
FROM generate_series(:part, 16 * agents() - 1, :parts) t
WHERE chance(t, 56) < 0.05;
