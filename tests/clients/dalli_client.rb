# Usage: dalli_client.rb write|read HOST:PORT [USER PASSWORD]. Prints what it has read as JSON.
require "dalli"
require "json"
require "logger"

phase, address, username, password = ARGV
Dalli.logger = Logger.new($stderr)
client = Dalli::Client.new(address, { socket_timeout: 60, username: username, password: password }.compact)
items = (0...200).to_h { |index| ["item:#{index}", { index: index }] }

if phase == "write"
  client.multi { items.each { |key, value| client.set(key, value) } }
  puts JSON.generate(counter: client.incr("counter", 1, 0, 41))
else
  puts JSON.generate(
    has_all_items: client.get_multi(*items.keys, "absent") == items,
    counter: client.incr("counter"),
    cas: client.cas("item:0") { |value| value[:index] + 7 } && client.get("item:0"),
    add: client.add("item:1", "ignored"),
    fetch: client.fetch("absent") { "computed" },
    gat: client.gat("item:2", 100),
    delete: [client.delete("item:3"), client.get("item:3")]
  )
end
