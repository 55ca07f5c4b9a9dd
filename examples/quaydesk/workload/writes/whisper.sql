-- One agent whispers to another in a thread that their whole team has open.
\set n random(0, 999999999)
INSERT INTO message (id, ticket_id, author_id, recipient_id, voice, body)
VALUES (gen_random_uuid(), busy_ticket(holder(:n)), id_of('agent', holder(:n)),
        id_of('agent', teammate(holder(:n), chance(:n, 70))), 'whisper', headline(:n));
