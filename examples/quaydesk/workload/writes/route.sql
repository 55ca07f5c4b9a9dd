-- The router hands a ticket to an agent, or takes it back. That also moves a private ticket between their screens.
\set n random(0, 999999999)
UPDATE ticket SET assignee_id = CASE WHEN chance(:n, 70) < 0.9 THEN id_of('agent', holder(:n)) END,
                  due_at = CASE WHEN chance(:n, 71) < 0.7 THEN now() + chance(:n, 72) * interval '2 days' END
WHERE id = (SELECT busy_ticket(holder(:n)));
