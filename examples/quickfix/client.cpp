// A member on stock QuickFIX. It sends each line of standard input, such as
//
//     35=D|11=first|55=AAPL|54=1|38=100|40=2|44=101.25
//
// and prints each application message and session-level Reject. The line "logout" ends the
// connection and "logon" starts another. "expect N" requests the venue's messages from number N
// again. The session's secret is in LOTUS_SECRET.

#include <openssl/ssl.h>
#include <quickfix/Application.h>
#include <quickfix/FileStore.h>
#include <quickfix/SSLSocketInitiator.h>
#include <quickfix/Session.h>
#include <quickfix/SessionSettings.h>
#include <quickfix/SocketInitiator.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <condition_variable>
#include <cstdlib>
#include <iostream>
#include <memory>
#include <mutex>
#include <sstream>
#include <string>
#include <thread>
#include <utility>
#include <vector>

namespace {

void printMessage(const std::string& direction, const FIX::Message& message) {
    std::string text = message.toString();
    std::replace(text.begin(), text.end(), '\x01', '|');
    std::cout << direction + " " + text + "\n" << std::flush;
}

bool hasType(const FIX::Message& message, const char* type) {
    return message.getHeader().getField(FIX::FIELD::MsgType) == type;
}

// Messages have the number 1 until the venue has answered a Logon.
bool isResetPending(const FIX::Message& message) {
    return message.getHeader().getField(FIX::FIELD::MsgSeqNum) == "1";
}

// QuickFIX starts LogonTimeout only after the TCP and TLS handshakes, which have no timeout. This
// shuts down a socket whose handshakes take that long, so that QuickFIX tries the next gateway.
class ConnectTimer {
   public:
    explicit ConnectTimer(std::chrono::seconds timeout) : timeout_(timeout) {}

    ~ConnectTimer() {
        isStopped_ = true;
        replaceSocket(-1);
        thread_.join();
    }

    // The duplicate stays valid if QuickFIX closes the socket meanwhile.
    void startAttempt(int socket) { replaceSocket(dup(socket)); }
    void endAttempt() { replaceSocket(-1); }

   private:
    using Clock = std::chrono::steady_clock;

    void replaceSocket(int socket) {
        const std::lock_guard<std::mutex> lock(mutex_);
        if (socket_ >= 0) close(socket_);
        socket_ = socket;
        deadline_ = Clock::now() + timeout_;
        change_.notify_one();
    }

    void enforceDeadlines() {
        std::unique_lock<std::mutex> lock(mutex_);
        while (!isStopped_) {
            if (socket_ < 0) {
                change_.wait(lock);
            } else if (Clock::now() < deadline_) {
                change_.wait_until(lock, Clock::time_point(deadline_));
            } else {
                shutdown(socket_, SHUT_RDWR);
                close(std::exchange(socket_, -1));
            }
        }
    }

    const std::chrono::seconds timeout_;
    std::mutex mutex_;
    std::condition_variable change_;
    int socket_ = -1;
    Clock::time_point deadline_;
    std::atomic<bool> isStopped_{false};
    std::thread thread_{&ConnectTimer::enforceDeadlines, this};
};

std::unique_ptr<ConnectTimer> connectTimer;

class Member : public FIX::NullApplication {
   public:
    explicit Member(std::string secret) : secret_(std::move(secret)) {}

    // QuickFIX increments the expected number after fromApp returns, which must precede the change.
    void setExpectedNumber(FIX::Session& session, int number) {
        const int lastNumber = lastNumber_.exchange(0);
        while (session.getExpectedTargetNum() == lastNumber) std::this_thread::yield();
        session.setNextTargetMsgSeqNum(number);
    }

   private:
    void onLogon(const FIX::SessionID&) override { std::cout << "logon\n" << std::flush; }
    void onLogout(const FIX::SessionID&) override { std::cout << "logout\n" << std::flush; }

    void toAdmin(FIX::Message& message, const FIX::SessionID&) override {
        if (hasType(message, FIX::MsgType_Logon)) {
            connectTimer->endAttempt();
            message.setField(FIX::Password(secret_));
            // QuickFIX restarts its numbers at StartTime without saying so.
            if (isResetPending(message)) message.setField(FIX::ResetSeqNumFlag(true));
        }
        // QuickFIX rejects a message that its dictionary does not allow.
        if (hasType(message, FIX::MsgType_Reject)) printMessage("sent", message);
    }

// QuickFIX 1.15 requires this exception specification.
#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Wdeprecated"
    // The reset discards such a request, so the venue will not refuse it. Without the exception,
    // QuickFIX would still send it if the venue's Logon arrives meanwhile.
    void toApp(FIX::Message& message, const FIX::SessionID&) throw(FIX::DoNotSend) override {
        if (!isResetPending(message)) return;
        printMessage("discarded", message);
        throw FIX::DoNotSend();
    }
#pragma GCC diagnostic pop

    void fromAdmin(const FIX::Message& message, const FIX::SessionID& id) noexcept override {
        FIX::Session& session = *FIX::Session::lookupSession(id);
        if (hasType(message, FIX::MsgType_Logon) && session.getExpectedSenderNum() == 1)
            session.setNextSenderMsgSeqNum(2);
        if (hasType(message, FIX::MsgType_Reject)) printMessage("received", message);
        if (hasType(message, FIX::MsgType_Logout)) printMessage("logout", message);
    }

    // A trading application must skip a report whose ExecID it has already processed.
    void fromApp(const FIX::Message& message, const FIX::SessionID&) noexcept override {
        lastNumber_ = std::stoi(message.getHeader().getField(FIX::FIELD::MsgSeqNum));
        printMessage("received", message);
    }

    const std::string secret_;
    std::atomic<int> lastNumber_{0};
};

// QuickFIX stores every message that it sends, and a Logon contains the secret.
class RedactingStore : public FIX::FileStore {
   public:
    using FileStore::FileStore;

    bool set(int number, const std::string& text) noexcept override {
        FIX::Message message(text, false);
        if (message.isApp() && isResetPending(message)) return true;
        if (!message.isSetField(FIX::FIELD::Password)) return FileStore::set(number, text);
        message.removeField(FIX::FIELD::Password);
        return FileStore::set(number, message.toString());
    }

    // Only the venue's Logon ends a reset, so every attempt repeats it, also after a crash.
    void incrNextSenderMsgSeqNum() noexcept override {
        if (getNextSenderMsgSeqNum() > 1) FileStore::incrNextSenderMsgSeqNum();
    }
};

class RedactingStoreFactory : public FIX::MessageStoreFactory {
   public:
    explicit RedactingStoreFactory(const FIX::SessionSettings& settings) : settings_(settings) {}

   private:
    FIX::MessageStore* create(const FIX::SessionID& id) override {
        return new RedactingStore(settings_.get(id).getString(FIX::FILE_STORE_PATH), id);
    }

    void destroy(FIX::MessageStore* store) override { delete store; }

    const FIX::SessionSettings& settings_;
};

// Only the dictionary tells which fields belong to the repeating groups of a mass quote.
FIX::Message parseMassQuote(const std::string& line, FIX::Session& session) {
    const FIX::BeginString& version = session.getSessionID().getBeginString();
    std::string text = "8=" + version.getValue() + "|9=0|" + line + "|10=000|";
    std::replace(text.begin(), text.end(), '|', '\x01');
    return {text, session.getDataDictionaryProvider().getSessionDataDictionary(version), false};
}

FIX::Message parseRequest(const std::string& line, FIX::Session& session) {
    if (line.rfind("35=i|", 0) == 0) return parseMassQuote(line, session);
    FIX::Message message;
    std::istringstream fields(line);
    for (std::string field; std::getline(fields, field, '|');) {
        const int tag = std::stoi(field);
        FIX::FieldMap& header = message.getHeader();
        FIX::FieldMap& section = FIX::Message::isHeaderField(tag) ? header : message;
        section.setField(tag, field.substr(field.find('=') + 1));
    }
    if (!hasType(message, FIX::MsgType_OrderStatusRequest)) message.setField(FIX::TransactTime());
    return message;
}

// The values of SocketConnectHost, SocketConnectHost1 and so on.
std::vector<std::string> gatewayHosts;

// Names the hosts that the certificate must match, before it arrives.
void handleTlsEvent(const SSL* connection, int event, int) {
    if (event == SSL_CB_CONNECT_LOOP && SSL_get_state(connection) == TLS_ST_CR_SRVR_HELLO) {
        const std::string peerAddress = FIX::socket_peername(SSL_get_fd(connection));
        for (const std::string& host : gatewayHosts) {
            const char* address = FIX::socket_hostname(host.c_str());
            if (address != nullptr && peerAddress == address) {
                SSL_set1_host(const_cast<SSL*>(connection), nullptr);
                if (SSL_set1_host(const_cast<SSL*>(connection), host.c_str()) != 1) std::abort();
                return;
            }
        }
    } else if (event == SSL_CB_WRITE_ALERT && SSL_get_verify_result(connection) != X509_V_OK) {
        const std::string cause = X509_verify_cert_error_string(SSL_get_verify_result(connection));
        std::cout << "invalid certificate: " + cause + "\n" << std::flush;
    }
}

// QuickFIX verifies only the certificate's issuer, and gives no access to its TLS connections.
// OpenSSL calls the constructor of extra data for each of them.
void requireCertificateNames(const FIX::Dictionary& settings) {
    for (std::string key = FIX::SOCKET_CONNECT_HOST; settings.has(key);) {
        gatewayHosts.push_back(settings.getString(key));
        key = FIX::SOCKET_CONNECT_HOST + std::to_string(gatewayHosts.size());
    }
    const auto initialize = [](void* connection, void*, CRYPTO_EX_DATA*, int, long, void*) {
        // No certificate has this name, so an address of no configured host is refused.
        SSL_set1_host(static_cast<SSL*>(connection), "gateway.invalid");
        SSL_set_info_callback(static_cast<SSL*>(connection), handleTlsEvent);
    };
    SSL_get_ex_new_index(0, nullptr, initialize, nullptr, nullptr);
}

std::unique_ptr<FIX::Initiator> createInitiator(Member& member, FIX::MessageStoreFactory& store,
                                                const FIX::SessionSettings& settings) {
    if (settings.get().has("CertificationAuthoritiesFile")) {
        requireCertificateNames(settings.get());
        return std::make_unique<FIX::SSLSocketInitiator>(member, store, settings);
    }
    return std::make_unique<FIX::SocketInitiator>(member, store, settings);
}

void runSession(const std::string& settingsPath, const std::string& secret) {
    FIX::SessionSettings settings(settingsPath);
    // QuickFIX reads its TLS settings only from the defaults.
    settings.set(settings.get(*settings.getSessions().begin()));
    Member member(secret);
    RedactingStoreFactory store(settings);
    const auto initiator = createInitiator(member, store, settings);
    FIX::Session& session = *FIX::Session::lookupSession(*settings.getSessions().begin());
    connectTimer = std::make_unique<ConnectTimer>(std::chrono::seconds(session.getLogonTimeout()));
    initiator->start();
    for (std::string line; std::getline(std::cin, line);) {
        try {
            if (line == "logon") {
                session.logon();
            } else if (line == "logout") {
                session.logout();
            } else if (line.rfind("expect ", 0) == 0) {
                member.setExpectedNumber(session, std::stoi(line.substr(line.find(' '))));
            } else {
                FIX::Message request = parseRequest(line, session);
                session.send(request);
            }
        } catch (const std::exception&) {
            std::cerr << "expected 35=TYPE|TAG=VALUE|..., logon, logout or expect N: " << line
                      << "\n";
        }
    }
    initiator->stop();
}

}  // namespace

// QuickFIX gives no access to its sockets, so this takes the place of the C library's function.
extern "C" int connect(int socket, const sockaddr* address, socklen_t length) {
    if (connectTimer && address->sa_family == AF_INET) connectTimer->startAttempt(socket);
    return static_cast<int>(syscall(SYS_connect, socket, address, length));
}

int main(int argumentCount, char** arguments) {
    const char* secret = std::getenv("LOTUS_SECRET");
    if (argumentCount != 2 || secret == nullptr) {
        std::cerr << "usage: LOTUS_SECRET=... client SETTINGS_FILE\n";
        return 2;
    }
    try {
        runSession(arguments[1], secret);
        return 0;
    } catch (const std::exception& error) {
        std::cerr << "error: " << error.what() << "\n";
        return 1;
    }
}
