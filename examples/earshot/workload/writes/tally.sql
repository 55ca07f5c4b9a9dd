-- Plays on other platforms are added to the ten newest episodes of every show: 20,000 wide rows in one commit.
UPDATE episode SET plays = plays + 7
WHERE id = ANY (ARRAY(SELECT id FROM episode WHERE published_at > to_timestamp(1767225600 - 10 * 604800)
                      ORDER BY published_at LIMIT 20000 FOR UPDATE SKIP LOCKED));
