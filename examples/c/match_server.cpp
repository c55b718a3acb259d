// A match server with its own 30 Hz loop, whose matches move with their players.
// Usage: match-server node --config FILE [--take-over]
//
// A client, native or WebTransport, sends lines on its first stream. The first names its match, and each
// later one goes to all players of that match. Each of its datagrams is one step. At each tick it gets a
// datagram with the tick and its position, as text.

#include <quic_handoff.h>

#include <chrono>
#include <csignal>
#include <cstdlib>
#include <iostream>
#include <map>
#include <sstream>
#include <string>

namespace {

using Clock = std::chrono::steady_clock;

constexpr auto tick_interval = std::chrono::microseconds(33'333);
constexpr qh_stream no_stream = UINT64_MAX;
constexpr size_t max_line_length = 1024;
constexpr uint64_t refused = 1;

volatile std::sig_atomic_t is_stop_requested = 0;

void write_string(std::ostream &output, const std::string &text) {
    output << text.size() << ' ' << text;
}

std::string read_string(std::istream &input) {
    size_t length = 0;
    (input >> length).ignore();
    std::string text(length, '\0');
    input.read(text.data(), static_cast<std::streamsize>(length));
    return text;
}

struct Player {
    uint64_t position = 0;
    bool has_named_match = false;
    qh_stream chat_stream = no_stream;
    std::string input; // the stream's bytes that have not been handled

    void save(std::ostream &output) const {
        output << position << ' ' << has_named_match << ' ' << chat_stream << ' ';
        write_string(output, input);
    }

    void restore(std::istream &saved) {
        saved >> position >> has_named_match >> chat_stream;
        input = read_string(saved);
    }
};

using Players = std::map<qh_connection, Player>;

struct Match {
    uint64_t tick = 0;
    std::string terrain;
    Players players;

    void save(std::ostream &output) const {
        write_string(output, terrain);
        output << tick << ' ' << players.size() << ' ';
        for (const auto &[connection, player] : players) {
            output << connection << ' ';
            player.save(output);
        }
    }

    void restore(std::istream &saved) {
        terrain = read_string(saved);
        size_t player_count = 0;
        saved >> tick >> player_count;
        for (qh_connection connection = 0; player_count-- > 0 && saved >> connection;) {
            players[connection].restore(saved);
        }
    }
};

template <typename T> std::string serialize(const T &value) {
    std::ostringstream output;
    value.save(output);
    return output.str();
}

template <typename T> T deserialize(const std::string &bytes) {
    std::istringstream saved(bytes);
    T value;
    value.restore(saved);
    return value;
}

class Server {
  public:
    Server(qh_node *node, size_t terrain_length) : node(node), terrain_length(terrain_length) {}

    void handle_event(const qh_event &event) {
        const std::string data(reinterpret_cast<const char *>(event.data), event.length);
        const qh_connection connection = event.connection;
        switch (event.type) {
        case QH_EVENT_CONNECTED:
            lobby[connection] = {};
            break;
        case QH_EVENT_CLOSED:
            lobby.erase(connection);
            break;
        case QH_EVENT_DATAGRAM:
            get_player(event).position++;
            break;
        case QH_EVENT_STREAM_DATA:
            if (Player &player = get_player(event);
                player.chat_stream == no_stream || player.chat_stream == event.stream) {
                player.chat_stream = event.stream;
                player.input += data;
                handle_lines(event);
            }
            break;
        case QH_EVENT_GROUP_CREATED:
            matches[event.group].terrain.assign(terrain_length, '.');
            break;
        case QH_EVENT_JOINED:
            matches.at(event.group).players.insert(lobby.extract(connection));
            handle_lines(event);
            break;
        case QH_EVENT_JOIN_FAILED:
            qh_close_connection(node, connection, refused, data.c_str());
            break;
        case QH_EVENT_LEFT:
            lobby.insert(matches.at(event.group).players.extract(connection));
            break;
        case QH_EVENT_GROUP_ENDED:
            matches.erase(event.group);
            break;
        case QH_EVENT_SAVE_CONNECTION:
            if (const auto bytes = serialize(lobby.at(connection));
                qh_save_connection(node, connection, bytes.data(), bytes.size()) == QH_OK) {
                lobby.erase(connection);
            }
            break;
        case QH_EVENT_SAVE_GROUP:
            if (const auto bytes = serialize(matches.at(event.group));
                qh_save_group(node, event.group, bytes.data(), bytes.size()) == QH_OK) {
                matches.erase(event.group);
            }
            break;
        case QH_EVENT_RESTORE_CONNECTION:
            lobby[connection] = deserialize<Player>(data);
            break;
        case QH_EVENT_RESTORE_GROUP:
            matches[event.group] = deserialize<Match>(data);
            break;
        }
    }

    void run_tick() {
        for (auto &[group, match] : matches) {
            match.tick++;
            for (const auto &[connection, player] : match.players) {
                const auto text = std::to_string(match.tick) + ' ' + std::to_string(player.position);
                qh_send_datagram(node, connection, text.data(), text.size());
            }
        }
    }

  private:
    Player &get_player(const qh_event &event) {
        return (event.group ? matches.at(event.group).players : lobby).at(event.connection);
    }

    // Chat lines wait until the player has joined.
    void handle_lines(const qh_event &event) {
        Player &player = get_player(event);
        size_t length = 0;
        while ((event.group || !player.has_named_match) && (length = player.input.find('\n')) <= max_line_length) {
            const std::string line = player.input.substr(0, length + 1);
            player.input.erase(0, length + 1);
            if (event.group) {
                send_chat(matches.at(event.group), line);
            } else if (player.has_named_match = true;
                       qh_join_group(node, event.connection, line.substr(0, length).c_str()) != QH_OK) {
                qh_close_connection(node, event.connection, refused, qh_get_last_error());
            }
        }
        if (player.input.size() > max_line_length) {
            player.input.clear();
            qh_close_connection(node, event.connection, refused, "the line is too long");
        }
    }

    void send_chat(const Match &match, const std::string &line) {
        for (const auto &[connection, player] : match.players) {
            const auto result = qh_write_stream(node, connection, player.chat_stream, line.data(), line.size(), false);
            if (result == QH_ERROR_FULL) {
                qh_close_connection(node, connection, refused, "the client does not read the chat");
            }
        }
    }

    qh_node *node;
    size_t terrain_length;
    Players lobby; // the players that are in no match
    std::map<qh_group, Match> matches;
};

} // namespace

int main(int argument_count, char **arguments) {
    const bool takes_over = argument_count == 5 && std::string(arguments[4]) == "--take-over";
    if (argument_count != 4 && !takes_over) {
        std::cerr << "usage: match-server node --config FILE [--take-over]\n";
        return 2;
    }
    std::signal(SIGTERM, [](int) { is_stop_requested = 1; });
    const qh_options options = {arguments[3], "match-server", "match/1", 1, 1, 1, true, takes_over, true, nullptr};
    qh_node *node = nullptr;
    if (qh_start_node(&options, &node) != QH_OK) {
        std::cerr << "error: " << qh_get_last_error() << '\n';
        return 1;
    }
    const char *terrain_length = std::getenv("TERRAIN_LENGTH");
    Server server(node, terrain_length ? std::stoul(terrain_length) : 0);
    qh_event event = {};
    for (auto tick_time = Clock::now(); event.type != QH_EVENT_STOPPED;) {
        if (is_stop_requested) {
            is_stop_requested = 0;
            qh_shut_down_node(node);
        }
        const auto rest = std::chrono::ceil<std::chrono::microseconds>(tick_time - Clock::now()).count();
        if (rest <= 0) {
            server.run_tick();
            tick_time += tick_interval;
        }
        qh_poll(node, rest > 0 ? static_cast<uint64_t>(rest) : 0, &event);
        server.handle_event(event);
    }
    if (event.code != 0) {
        std::cerr << "error: " << std::string(reinterpret_cast<const char *>(event.data), event.length) << '\n';
    }
    qh_destroy_node(node);
    return static_cast<int>(event.code);
}
