<?xml version="1.0" encoding="UTF-8"?>
<!--
  The native order and market-data protocol of Lotus Exchange; docs/members/protocol.md specifies its
  behaviour. On the wire, a little-endian uint16 precedes each message header. It holds the length
  of the frame, its own two bytes included, and is at most 32768.
  Clients send template ids below 100, and the venue sends the others.
-->
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" package="lotus" id="19544" version="3"
                   byteOrder="littleEndian">
  <types>
    <composite name="messageHeader">
      <type name="blockLength" primitiveType="uint16"/>
      <type name="templateId" primitiveType="uint16"/>
      <type name="schemaId" primitiveType="uint16"/>
      <type name="version" primitiveType="uint16"/>
    </composite>
    <composite name="groupSizeEncoding">
      <type name="blockLength" primitiveType="uint16"/>
      <type name="numInGroup" primitiveType="uint16" maxValue="1024"/>
    </composite>
    <composite name="Text">
      <type name="length" primitiveType="uint16" maxValue="512"/>
      <type name="varData" primitiveType="uint8" length="0" characterEncoding="UTF-8"/>
    </composite>
    <type name="Symbol" primitiveType="char" length="8" description="ASCII, padded with NUL, or the binary key of a longer name"/>
    <type name="OptionalSymbol" primitiveType="char" length="8" description="Eight NULs mean all symbols"/>
    <type name="ClientOrderId" primitiveType="char" length="40" description="FIX's ClOrdID, padded with NUL"/>
    <type name="Account" primitiveType="char" length="32" description="FIX's Account, padded with NUL"/>
    <type name="Secret" primitiveType="uint8" length="32"/>
    <type name="IpAddress" primitiveType="uint8" length="16" description="IPv6, or IPv4 as ::ffff:a.b.c.d"/>
    <type name="Timestamp" primitiveType="uint64" description="Nanoseconds since the Unix epoch"/>
    <type name="Date" primitiveType="uint16" description="Days since 1970-01-01; 0 is none"/>
    <type name="Price" primitiveType="uint64" description="Units of 0.0001"/>
    <type name="Excess" primitiveType="uint8" length="16" description="A little-endian integer: the part of a value above the highest Price"/>
    <type name="AveragePrice" primitiveType="uint64" description="Units of 0.00000001; 0 without a trade"/>
    <type name="OptionalPrice" primitiveType="uint64" presence="optional" description="Null (2^64 - 1) is a market order, or no price"/>
    <type name="OptionalRequestId" primitiveType="uint64" presence="optional" minValue="1" nullValue="0"/>
    <enum name="Boolean" encodingType="uint8">
      <validValue name="False">0</validValue>
      <validValue name="True">1</validValue>
    </enum>
    <enum name="Side" encodingType="uint8">
      <validValue name="Buy">1</validValue>
      <validValue name="Sell">2</validValue>
    </enum>
    <enum name="OptionalSide" encodingType="uint8">
      <validValue name="None">0</validValue>
      <validValue name="Buy">1</validValue>
      <validValue name="Sell">2</validValue>
    </enum>
    <enum name="TimeInForce" encodingType="uint8">
      <validValue name="Day">1</validValue>
      <validValue name="ImmediateOrCancel">2</validValue>
      <validValue name="FillOrKill">3</validValue>
      <validValue name="GoodTillCancel">4</validValue>
      <validValue name="AtTheOpen" sinceVersion="3">5</validValue>
      <validValue name="AtTheClose" sinceVersion="3">6</validValue>
      <validValue name="GoodTillDate" sinceVersion="3">7</validValue>
    </enum>
    <enum name="SelfTradePrevention" encodingType="uint8" description="None selects the venue's default">
      <validValue name="None">0</validValue>
      <validValue name="Off">1</validValue>
      <validValue name="CancelIncoming">2</validValue>
      <validValue name="CancelResting">3</validValue>
      <validValue name="CancelBoth">4</validValue>
    </enum>
    <enum name="TradingPhase" encodingType="uint8">
      <validValue name="Closed">1</validValue>
      <validValue name="PreOpen">2</validValue>
      <validValue name="OpeningAuction">3</validValue>
      <validValue name="Continuous">4</validValue>
      <validValue name="ClosingAuction">5</validValue>
      <validValue name="Halted">6</validValue>
      <validValue name="ReopeningAuction">7</validValue>
      <validValue name="VolatilityAuction">8</validValue>
    </enum>
    <enum name="Auction" encodingType="uint8">
      <validValue name="Opening">1</validValue>
      <validValue name="Closing">2</validValue>
      <validValue name="Reopening">3</validValue>
    </enum>
    <enum name="Liquidity" encodingType="uint8">
      <validValue name="Maker">1</validValue>
      <validValue name="Taker">2</validValue>
      <validValue name="Auction">3</validValue>
    </enum>
    <enum name="CancelScope" encodingType="uint8">
      <validValue name="Session">1</validValue>
      <validValue name="Firm">2</validValue>
      <validValue name="Quotes" sinceVersion="3">3</validValue>
    </enum>
    <enum name="LimitKind" encodingType="uint8" sinceVersion="3">
      <validValue name="MaxOrderQuantity">1</validValue>
      <validValue name="MaxOrderNotional">2</validValue>
      <validValue name="MaxOpenOrders">3</validValue>
      <validValue name="MaxTradedNotional">4</validValue>
    </enum>
    <enum name="ShortSale" encodingType="uint8" sinceVersion="3">
      <validValue name="None">0</validValue>
      <validValue name="Short">1</validValue>
      <validValue name="Exempt">2</validValue>
    </enum>
    <enum name="Capacity" encodingType="uint8" sinceVersion="3">
      <validValue name="None">0</validValue>
      <validValue name="Agency">1</validValue>
      <validValue name="Proprietary">2</validValue>
      <validValue name="Individual">3</validValue>
      <validValue name="Principal">4</validValue>
      <validValue name="RisklessPrincipal">5</validValue>
      <validValue name="AgentForOtherMember">6</validValue>
    </enum>
    <enum name="CancelReason" encodingType="uint8">
      <validValue name="Requested">1</validValue>
      <validValue name="Unfilled">2</validValue>
      <validValue name="Expired">3</validValue>
      <validValue name="SelfTrade">4</validValue>
      <validValue name="PriceProtection">5</validValue>
      <validValue name="FillLimit" sinceVersion="3">6</validValue>
      <validValue name="MassCancel">32</validValue>
      <validValue name="Disconnected">33</validValue>
      <validValue name="KillSwitch">34</validValue>
      <validValue name="Operator">35</validValue>
      <validValue name="QuoteUpdate" sinceVersion="3">36</validValue>
      <validValue name="QuoteProtection" sinceVersion="3">37</validValue>
      <validValue name="Halt" sinceVersion="3">38</validValue>
      <validValue name="CreditLimit" sinceVersion="3">39</validValue>
    </enum>
    <enum name="RejectReason" encodingType="uint8">
      <validValue name="InvalidPrice">1</validValue>
      <validValue name="InvalidQuantity">2</validValue>
      <validValue name="UnknownOrder">3</validValue>
      <validValue name="DuplicateOrderId">4</validValue>
      <validValue name="SideMismatch">5</validValue>
      <validValue name="Halted">6</validValue>
      <validValue name="InternalError">7</validValue>
      <validValue name="UnknownSymbol">8</validValue>
      <validValue name="DuplicateRequestId">9</validValue>
      <validValue name="Closed">10</validValue>
      <validValue name="InvalidOptions">11</validValue>
      <validValue name="WouldTrade">12</validValue>
      <validValue name="PriceOutOfBand">13</validValue>
      <validValue name="AuctionInProgress">14</validValue>
      <validValue name="KillSwitch">32</validValue>
      <validValue name="QuantityLimit">33</validValue>
      <validValue name="NotionalLimit">34</validValue>
      <validValue name="OpenOrderLimit">35</validValue>
      <validValue name="TradedNotionalLimit">36</validValue>
      <validValue name="QuoteProtection" sinceVersion="3">37</validValue>
      <validValue name="ReservedOrderId" sinceVersion="3">38</validValue>
      <validValue name="InvalidEntryCount" sinceVersion="3">39</validValue>
      <validValue name="NotPermitted" sinceVersion="3">48</validValue>
      <validValue name="InvalidTerms" sinceVersion="3">49</validValue>
      <validValue name="OpeningEnded" sinceVersion="3">50</validValue>
      <validValue name="InvalidExpireDate" sinceVersion="3">51</validValue>
      <validValue name="NotReplaceable" sinceVersion="3">52</validValue>
      <validValue name="LimitPriceRequired" sinceVersion="3">53</validValue>
    </enum>
    <enum name="RefuseReason" encodingType="uint8">
      <validValue name="DeadlineExpired">1</validValue>
      <validValue name="Overloaded">2</validValue>
      <validValue name="Unavailable">3</validValue>
      <validValue name="Throttled">32</validValue>
      <validValue name="Overtaken">33</validValue>
      <validValue name="InsufficientCredit" sinceVersion="3">48</validValue>
    </enum>
    <enum name="LogoutReason" encodingType="uint8">
      <validValue name="Requested">1</validValue>
      <validValue name="BadCredentials">2</validValue>
      <validValue name="UnsupportedVersion">3</validValue>
      <validValue name="ProtocolError">4</validValue>
      <validValue name="Superseded">5</validValue>
      <validValue name="InvalidEpoch">6</validValue>
      <validValue name="InvalidReportNumber">7</validValue>
      <validValue name="IdleTimeout">8</validValue>
      <validValue name="SlowConsumer">9</validValue>
      <validValue name="Move">10</validValue>
      <validValue name="Revoked">32</validValue>
      <validValue name="NotPermitted" sinceVersion="3">48</validValue>
    </enum>
    <enum name="SubscribeRejectReason" encodingType="uint8">
      <validValue name="NotHosted">1</validValue>
      <validValue name="Unavailable">2</validValue>
      <validValue name="Expired">3</validValue>
      <validValue name="HistoryLost" sinceVersion="2">4</validValue>
    </enum>
  </types>

  <sbe:message name="Login" id="1" blockLength="77" description="First message on the order port">
    <field name="protocol_version" id="1" type="uint16" offset="0"/>
    <field name="session" id="2" type="uint32" offset="2"/>
    <field name="secret" id="3" type="Secret" offset="6"/>
    <field name="login_epoch" id="4" type="uint64" offset="38"/>
    <field name="cancel_on_disconnect" id="204" type="Boolean" offset="46"/>
    <field name="is_auxiliary" id="240" type="Boolean" offset="47" sinceVersion="2"/>
    <field name="disconnect_grace_period_ms" id="241" type="uint32" offset="48" sinceVersion="2"/>
    <field name="next_request_id" id="301" type="OptionalRequestId" offset="52" sinceVersion="3"/>
    <field name="skips_replay" id="340" type="Boolean" offset="60" sinceVersion="3"/>
    <field name="site_epoch" id="600" type="uint64" offset="61" sinceVersion="3"/>
    <field name="site_proof" id="601" type="uint64" offset="69" sinceVersion="3"/>
    <group name="partitions" id="5" dimensionType="groupSizeEncoding" blockLength="19">
      <field name="partition" id="6" type="uint16" offset="0"/>
      <field name="last_report_number" id="7" type="uint64" offset="2"/>
      <field name="is_urgent" id="8" type="Boolean" offset="10"/>
      <field name="generation_id" id="222" type="uint64" offset="11" sinceVersion="3"/>
    </group>
  </sbe:message>

  <sbe:message name="NewOrder" id="2" blockLength="56" description="Enters a limit or market order">
    <field name="request_id" id="9" type="uint64" offset="0"/>
    <field name="symbol" id="10" type="Symbol" offset="8"/>
    <field name="expiry" id="11" type="uint64" offset="16"/>
    <field name="order_id" id="12" type="uint64" offset="24"/>
    <field name="price" id="13" type="OptionalPrice" offset="32"/>
    <field name="quantity" id="14" type="uint64" offset="40"/>
    <field name="side" id="15" type="Side" offset="48"/>
    <field name="time_in_force" id="16" type="TimeInForce" offset="49"/>
    <field name="display_quantity" id="54" type="uint32" offset="50"/>
    <field name="is_post_only" id="55" type="Boolean" offset="54"/>
    <field name="self_trade_prevention" id="56" type="SelfTradePrevention" offset="55"/>
  </sbe:message>

  <sbe:message name="Cancel" id="3" blockLength="33" description="Removes the open quantity of an order">
    <field name="request_id" id="9" type="uint64" offset="0"/>
    <field name="symbol" id="10" type="Symbol" offset="8"/>
    <field name="expiry" id="11" type="uint64" offset="16"/>
    <field name="order_id" id="12" type="uint64" offset="24"/>
    <field name="side" id="15" type="Side" offset="32"/>
  </sbe:message>

  <sbe:message name="Replace" id="4" blockLength="57" description="Changes the price and total quantity of an order, and optionally its id">
    <field name="request_id" id="9" type="uint64" offset="0"/>
    <field name="symbol" id="10" type="Symbol" offset="8"/>
    <field name="expiry" id="11" type="uint64" offset="16"/>
    <field name="order_id" id="12" type="uint64" offset="24"/>
    <field name="new_order_id" id="17" type="uint64" offset="32"/>
    <field name="price" id="18" type="Price" offset="40"/>
    <field name="quantity" id="14" type="uint64" offset="48"/>
    <field name="side" id="15" type="Side" offset="56"/>
  </sbe:message>

  <sbe:message name="HeartbeatRequest" id="5" blockLength="8" description="Keeps the connection alive and asks for the clock">
    <field name="client_time" id="19" type="uint64" offset="0"/>
  </sbe:message>

  <sbe:message name="LogoutRequest" id="6" blockLength="0" description="Asks for a Logout">
  </sbe:message>

  <sbe:message name="MassCancel" id="7" blockLength="26" description="Cancels a session's or firm's orders in one instrument, or with the symbol *N in all of partition N">
    <field name="request_id" id="9" type="uint64" offset="0"/>
    <field name="symbol" id="10" type="Symbol" offset="8"/>
    <field name="expiry" id="11" type="uint64" offset="16"/>
    <field name="scope" id="200" type="CancelScope" offset="24"/>
    <field name="side" id="201" type="OptionalSide" offset="25"/>
  </sbe:message>

  <sbe:message name="KillSwitch" id="8" blockLength="25" description="Engages or releases the firm's kill switch in the symbol's partition">
    <field name="request_id" id="9" type="uint64" offset="0"/>
    <field name="symbol" id="10" type="Symbol" offset="8"/>
    <field name="expiry" id="11" type="uint64" offset="16"/>
    <field name="is_engaged" id="202" type="Boolean" offset="24"/>
  </sbe:message>

  <sbe:message name="OrderStatusRequest" id="9" blockLength="32" description="Asks for the state of a live order">
    <field name="request_id" id="9" type="uint64" offset="0"/>
    <field name="symbol" id="10" type="Symbol" offset="8"/>
    <field name="expiry" id="11" type="uint64" offset="16"/>
    <field name="order_id" id="12" type="uint64" offset="24"/>
  </sbe:message>

  <sbe:message name="Probe" id="10" blockLength="0" sinceVersion="2" description="Asks before Login whether the gateway is ready"/>

  <sbe:message name="MassStatusRequest" id="11" blockLength="25" sinceVersion="2" description="Asks for the session's live orders in one instrument, or with the symbol *N in all of partition N">
    <field name="request_id" id="9" type="uint64" offset="0"/>
    <field name="symbol" id="10" type="Symbol" offset="8"/>
    <field name="expiry" id="11" type="uint64" offset="16"/>
    <field name="side" id="201" type="OptionalSide" offset="24"/>
  </sbe:message>

  <sbe:message name="KillSwitchStatusRequest" id="12" blockLength="24" sinceVersion="3" description="Asks for the firm's kill switches in the symbol's partition">
    <field name="request_id" id="9" type="uint64" offset="0"/>
    <field name="symbol" id="10" type="Symbol" offset="8"/>
    <field name="expiry" id="11" type="uint64" offset="16"/>
  </sbe:message>

  <sbe:message name="NameRequest" id="13" blockLength="16" sinceVersion="3" description="Asks for the long name of a key, on either port">
    <field name="symbol" id="10" type="Symbol" offset="0"/>
    <field name="name_hash" id="620" type="uint64" offset="8" sinceVersion="3"/>
  </sbe:message>

  <sbe:message name="MassQuote" id="14" blockLength="16" sinceVersion="3" description="Sets the session's quotes, with one request id for each partition of its entries">
    <field name="request_id" id="9" type="uint64" offset="0"/>
    <field name="expiry" id="11" type="uint64" offset="8"/>
    <group name="entries" id="399" dimensionType="groupSizeEncoding" blockLength="40">
      <field name="symbol" id="10" type="Symbol" offset="0"/>
      <field name="bid_price" id="407" type="Price" offset="8"/>
      <field name="bid_quantity" id="408" type="uint64" offset="16"/>
      <field name="offer_price" id="409" type="Price" offset="24"/>
      <field name="offer_quantity" id="410" type="uint64" offset="32"/>
    </group>
  </sbe:message>

  <sbe:message name="QuoteCancel" id="15" blockLength="8" sinceVersion="3" description="Cancels all of the session's quotes, with one request id for each partition">
    <field name="request_id" id="9" type="uint64" offset="0"/>
  </sbe:message>

  <sbe:message name="SetQuoteLimits" id="16" blockLength="46" sinceVersion="3" description="Sets the firm's quote protection in a product, or its default in a partition">
    <field name="request_id" id="9" type="uint64" offset="0"/>
    <field name="symbol" id="10" type="Symbol" offset="8"/>
    <field name="expiry" id="11" type="uint64" offset="16"/>
    <field name="max_quantity" id="411" type="uint64" offset="24"/>
    <field name="max_notional" id="412" type="uint64" offset="32"/>
    <field name="max_fill_count" id="413" type="uint32" offset="40"/>
    <field name="window_ms" id="414" type="uint16" offset="44"/>
  </sbe:message>

  <sbe:message name="ResetQuoteProtection" id="17" blockLength="32" sinceVersion="3" description="Lets the firm quote again in a product, if it names the trigger">
    <field name="request_id" id="9" type="uint64" offset="0"/>
    <field name="symbol" id="10" type="Symbol" offset="8"/>
    <field name="expiry" id="11" type="uint64" offset="16"/>
    <field name="trigger_id" id="415" type="uint64" offset="24"/>
  </sbe:message>

  <sbe:message name="LostAlias" id="19" blockLength="16" sinceVersion="3" description="The order id is the new id of a replace that this connection has not carried, and that may have failed">
    <field name="symbol" id="10" type="Symbol" offset="0"/>
    <field name="order_id" id="12" type="uint64" offset="8"/>
  </sbe:message>

  <sbe:message name="FeedLogin" id="21" blockLength="38" description="First message on the feed port">
    <field name="protocol_version" id="1" type="uint16" offset="0"/>
    <field name="session" id="2" type="uint32" offset="2"/>
    <field name="secret" id="3" type="Secret" offset="6"/>
  </sbe:message>

  <sbe:message name="Subscribe" id="22" blockLength="26" description="Starts or replaces the stream of a channel">
    <field name="from_number" id="20" type="uint64" offset="0"/>
    <field name="count" id="21" type="uint64" offset="8"/>
    <field name="partition" id="6" type="uint16" offset="16"/>
    <field name="generation_id" id="222" type="uint64" offset="18" sinceVersion="3"/>
  </sbe:message>

  <sbe:message name="SnapshotRequest" id="23" blockLength="10" description="Asks for the resting orders of a channel">
    <field name="symbol" id="22" type="OptionalSymbol" offset="0"/>
    <field name="partition" id="6" type="uint16" offset="8"/>
  </sbe:message>

  <sbe:message name="DropCopyLogin" id="31" blockLength="38" description="Replaces FeedLogin; the channels then carry the firm's reports">
    <field name="protocol_version" id="1" type="uint16" offset="0"/>
    <field name="session" id="2" type="uint32" offset="2"/>
    <field name="secret" id="3" type="Secret" offset="6"/>
  </sbe:message>

  <sbe:message name="GroupKillSwitch" id="40" blockLength="29" sinceVersion="3" description="Sets the firm's switch for one risk group">
    <field name="request_id" id="9" type="uint64" offset="0"/>
    <field name="symbol" id="10" type="Symbol" offset="8"/>
    <field name="expiry" id="11" type="uint64" offset="16"/>
    <field name="risk_group" id="501" type="uint32" offset="24"/>
    <field name="is_engaged" id="202" type="Boolean" offset="28"/>
  </sbe:message>
  <sbe:message name="SetLimit" id="41" blockLength="37" sinceVersion="3" description="Sets one limit of a risk group, or with group 0 of the firm">
    <field name="request_id" id="9" type="uint64" offset="0"/>
    <field name="symbol" id="10" type="Symbol" offset="8"/>
    <field name="expiry" id="11" type="uint64" offset="16"/>
    <field name="value" id="32" type="uint64" offset="24"/>
    <field name="risk_group" id="501" type="uint32" offset="32"/>
    <field name="kind" id="502" type="LimitKind" offset="36"/>
  </sbe:message>
  <sbe:message name="RiskStatusRequest" id="42" blockLength="28" sinceVersion="3" description="Asks for a RiskState; group 0 is the login's own, or else the firm">
    <field name="request_id" id="9" type="uint64" offset="0"/>
    <field name="symbol" id="10" type="Symbol" offset="8"/>
    <field name="expiry" id="11" type="uint64" offset="16"/>
    <field name="risk_group" id="501" type="uint32" offset="24"/>
  </sbe:message>
  <sbe:message name="NewOrderWithTerms" id="43" blockLength="80" sinceVersion="3" description="A NewOrder with further terms, each of which is 0 for none">
    <field name="request_id" id="9" type="uint64" offset="0"/>
    <field name="symbol" id="10" type="Symbol" offset="8"/>
    <field name="expiry" id="11" type="uint64" offset="16"/>
    <field name="order_id" id="12" type="uint64" offset="24"/>
    <field name="price" id="13" type="OptionalPrice" offset="32"/>
    <field name="quantity" id="14" type="uint64" offset="40"/>
    <field name="side" id="15" type="Side" offset="48"/>
    <field name="time_in_force" id="16" type="TimeInForce" offset="49"/>
    <field name="display_quantity" id="54" type="uint32" offset="50"/>
    <field name="is_post_only" id="55" type="Boolean" offset="54"/>
    <field name="self_trade_prevention" id="56" type="SelfTradePrevention" offset="55"/>
    <field name="stop_price" id="542" type="Price" offset="56"/>
    <field name="min_quantity" id="543" type="uint32" offset="64"/>
    <field name="self_trade_group" id="544" type="uint32" offset="68"/>
    <field name="account_number" id="545" type="uint32" offset="72"/>
    <field name="short_sale" id="540" type="ShortSale" offset="76"/>
    <field name="capacity" id="541" type="Capacity" offset="77"/>
    <field name="expire_date" id="546" type="Date" offset="78"/>
  </sbe:message>
  <sbe:message name="TradePageRequest" id="44" blockLength="14" sinceVersion="3" description="After DropCopyLogin: asks for the firm's next trades of one day in one partition">
    <field name="cursor" id="547" type="uint64" offset="0"/>
    <field name="day_number" id="548" type="uint32" offset="8"/>
    <field name="partition" id="6" type="uint16" offset="12"/>
  </sbe:message>
  <sbe:message name="LoginAccepted" id="101" blockLength="50" description="Requests may follow">
    <field name="gateway_time" id="23" type="uint64" offset="0"/>
    <field name="order_deadline_ns" id="24" type="uint64" offset="8"/>
    <field name="heartbeat_interval_ms" id="25" type="uint32" offset="16"/>
    <field name="firm" id="26" type="uint32" offset="20"/>
    <field name="partition_count" id="27" type="uint16" offset="24"/>
    <field name="first_request_id" id="300" type="uint64" offset="26" sinceVersion="3"/>
    <field name="site_epoch" id="600" type="uint64" offset="34" sinceVersion="3"/>
    <field name="site_proof" id="601" type="uint64" offset="42" sinceVersion="3"/>
  </sbe:message>

  <sbe:message name="ReplayComplete" id="102" blockLength="18" description="Unanswered requests of earlier connections to the partition had no effect">
    <field name="last_report_number" id="7" type="uint64" offset="0"/>
    <field name="generation_id" id="222" type="uint64" offset="8"/>
    <field name="partition" id="6" type="uint16" offset="16"/>
  </sbe:message>

  <sbe:message name="Refused" id="103" blockLength="14" description="The request has had no effect and never will">
    <field name="request_id" id="9" type="uint64" offset="0"/>
    <field name="retry_after_us" id="29" type="uint32" offset="8"/>
    <field name="reason" id="30" type="RefuseReason" offset="12"/>
    <field name="is_ambiguous" id="423" type="Boolean" offset="13" sinceVersion="3"/>
  </sbe:message>

  <sbe:message name="Pending" id="104" blockLength="8" description="The outcome of the request will be late">
    <field name="request_id" id="9" type="uint64" offset="0"/>
  </sbe:message>

  <sbe:message name="Invalid" id="105" blockLength="9" description="A rejection that is not journaled">
    <field name="request_id" id="9" type="uint64" offset="0"/>
    <field name="reason" id="31" type="RejectReason" offset="8"/>
  </sbe:message>

  <sbe:message name="Heartbeat" id="106" blockLength="16" description="Reply to HeartbeatRequest">
    <field name="client_time" id="19" type="uint64" offset="0"/>
    <field name="gateway_time" id="23" type="uint64" offset="8"/>
  </sbe:message>

  <sbe:message name="Logout" id="107" blockLength="9" description="Last message of a connection">
    <field name="value" id="32" type="uint64" offset="0"/>
    <field name="reason" id="33" type="LogoutReason" offset="8"/>
    <data name="text" id="34" type="Text"/>
  </sbe:message>

  <sbe:message name="ReportsExpired" id="108" blockLength="10" description="The replay continues after reports that are no longer retained">
    <field name="last_report_number" id="7" type="uint64" offset="0"/>
    <field name="partition" id="6" type="uint16" offset="8"/>
  </sbe:message>

  <sbe:message name="GenerationStarted" id="109" blockLength="26" sinceVersion="2" description="The stream continues at generation + 1, after a restore or a forced recovery">
    <field name="generation" id="220" type="uint64" offset="0"/>
    <field name="last_number" id="221" type="uint64" offset="8"/>
    <field name="partition" id="6" type="uint16" offset="16"/>
    <field name="generation_id" id="222" type="uint64" offset="18" sinceVersion="3"/>
  </sbe:message>

  <sbe:message name="GatewayList" id="110" blockLength="0" sinceVersion="2" description="Order addresses of the gateways that are neither draining nor removed">
    <group name="addresses" id="43" dimensionType="groupSizeEncoding" blockLength="18">
      <field name="ip_address" id="44" type="IpAddress" offset="0"/>
      <field name="port" id="45" type="uint16" offset="16"/>
    </group>
  </sbe:message>

  <sbe:message name="Accepted" id="111" blockLength="72" description="Report: a new order was sequenced">
    <field name="number" id="35" type="uint64" offset="0"/>
    <field name="timestamp" id="36" type="Timestamp" offset="8"/>
    <field name="symbol" id="10" type="Symbol" offset="16"/>
    <field name="sequence" id="37" type="uint64" offset="24"/>
    <field name="request_id" id="9" type="uint64" offset="32"/>
    <field name="order_id" id="12" type="uint64" offset="40"/>
    <field name="price" id="13" type="OptionalPrice" offset="48"/>
    <field name="quantity" id="14" type="uint64" offset="56"/>
    <field name="side" id="15" type="Side" offset="64"/>
    <field name="time_in_force" id="16" type="TimeInForce" offset="65"/>
    <field name="display_quantity" id="54" type="uint32" offset="66"/>
    <field name="is_post_only" id="55" type="Boolean" offset="70"/>
    <field name="self_trade_prevention" id="56" type="SelfTradePrevention" offset="71"/>
  </sbe:message>

  <sbe:message name="Replaced" id="112" blockLength="89" description="Report: an order was replaced">
    <field name="number" id="35" type="uint64" offset="0"/>
    <field name="timestamp" id="36" type="Timestamp" offset="8"/>
    <field name="symbol" id="10" type="Symbol" offset="16"/>
    <field name="sequence" id="37" type="uint64" offset="24"/>
    <field name="request_id" id="9" type="uint64" offset="32"/>
    <field name="order_id" id="12" type="uint64" offset="40"/>
    <field name="new_order_id" id="17" type="uint64" offset="48"/>
    <field name="price" id="18" type="Price" offset="56"/>
    <field name="open_quantity" id="38" type="uint64" offset="64"/>
    <field name="executed_quantity" id="57" type="uint64" offset="72"/>
    <field name="average_price" id="58" type="AveragePrice" offset="80"/>
    <field name="side" id="15" type="Side" offset="88"/>
  </sbe:message>

  <sbe:message name="Canceled" id="113" blockLength="74" description="Report: the open quantity of an order was removed">
    <field name="number" id="35" type="uint64" offset="0"/>
    <field name="timestamp" id="36" type="Timestamp" offset="8"/>
    <field name="symbol" id="10" type="Symbol" offset="16"/>
    <field name="sequence" id="37" type="uint64" offset="24"/>
    <field name="request_id" id="39" type="OptionalRequestId" offset="32"/>
    <field name="order_id" id="12" type="uint64" offset="40"/>
    <field name="canceled_quantity" id="40" type="uint64" offset="48"/>
    <field name="executed_quantity" id="57" type="uint64" offset="56"/>
    <field name="average_price" id="58" type="AveragePrice" offset="64"/>
    <field name="side" id="15" type="Side" offset="72"/>
    <field name="reason" id="41" type="CancelReason" offset="73"/>
  </sbe:message>

  <sbe:message name="Executed" id="114" blockLength="82" description="Report: an order traded">
    <field name="number" id="35" type="uint64" offset="0"/>
    <field name="timestamp" id="36" type="Timestamp" offset="8"/>
    <field name="symbol" id="10" type="Symbol" offset="16"/>
    <field name="sequence" id="37" type="uint64" offset="24"/>
    <field name="order_id" id="12" type="uint64" offset="32"/>
    <field name="price" id="18" type="Price" offset="40"/>
    <field name="quantity" id="14" type="uint64" offset="48"/>
    <field name="open_quantity" id="38" type="uint64" offset="56"/>
    <field name="executed_quantity" id="57" type="uint64" offset="64"/>
    <field name="average_price" id="58" type="AveragePrice" offset="72"/>
    <field name="side" id="15" type="Side" offset="80"/>
    <field name="liquidity" id="42" type="Liquidity" offset="81"/>
  </sbe:message>

  <sbe:message name="Rejected" id="115" blockLength="41" description="Report: a request was journaled and found invalid">
    <field name="number" id="35" type="uint64" offset="0"/>
    <field name="timestamp" id="36" type="Timestamp" offset="8"/>
    <field name="symbol" id="10" type="Symbol" offset="16"/>
    <field name="request_id" id="9" type="uint64" offset="24"/>
    <field name="order_id" id="12" type="uint64" offset="32"/>
    <field name="reason" id="31" type="RejectReason" offset="40"/>
  </sbe:message>

  <sbe:message name="TradeBroken" id="116" blockLength="90" sinceVersion="2" description="Report: the operator has broken a trade; the order does not change">
    <field name="number" id="35" type="uint64" offset="0"/>
    <field name="timestamp" id="36" type="Timestamp" offset="8"/>
    <field name="symbol" id="10" type="Symbol" offset="16"/>
    <field name="trade_sequence" id="242" type="uint64" offset="24"/>
    <field name="execution_number" id="243" type="uint64" offset="32"/>
    <field name="order_id" id="12" type="uint64" offset="40"/>
    <field name="price" id="18" type="Price" offset="48"/>
    <field name="quantity" id="14" type="uint64" offset="56"/>
    <field name="remaining_quantity" id="244" type="uint64" offset="64"/>
    <field name="executed_quantity" id="57" type="uint64" offset="72"/>
    <field name="average_price" id="58" type="AveragePrice" offset="80"/>
    <field name="side" id="15" type="Side" offset="88"/>
    <field name="is_canceled" id="245" type="Boolean" offset="89"/>
  </sbe:message>

  <sbe:message name="MassCanceled" id="117" blockLength="40" description="A MassCancel is complete">
    <field name="number" id="35" type="uint64" offset="0"/>
    <field name="timestamp" id="36" type="Timestamp" offset="8"/>
    <field name="symbol" id="10" type="Symbol" offset="16"/>
    <field name="request_id" id="9" type="uint64" offset="24"/>
    <field name="canceled_count" id="203" type="uint64" offset="32"/>
  </sbe:message>

  <sbe:message name="OrderStatus" id="118" blockLength="84" description="The state of a live order">
    <field name="number" id="35" type="uint64" offset="0"/>
    <field name="timestamp" id="36" type="Timestamp" offset="8"/>
    <field name="symbol" id="10" type="Symbol" offset="16"/>
    <field name="request_id" id="9" type="uint64" offset="24"/>
    <field name="order_id" id="12" type="uint64" offset="32"/>
    <field name="price" id="18" type="Price" offset="40"/>
    <field name="open_quantity" id="38" type="uint64" offset="48"/>
    <field name="executed_quantity" id="57" type="uint64" offset="56"/>
    <field name="average_price" id="58" type="AveragePrice" offset="64"/>
    <field name="side" id="15" type="Side" offset="72"/>
    <field name="time_in_force" id="16" type="TimeInForce" offset="73"/>
    <field name="stop_price" id="542" type="Price" offset="74" sinceVersion="3"/>
    <field name="expire_date" id="546" type="Date" offset="82" sinceVersion="3"/>
  </sbe:message>

  <sbe:message name="DropCopy" id="119" blockLength="86" description="Directly precedes each report of a drop copy channel">
    <field name="number" id="35" type="uint64" offset="0"/>
    <field name="session" id="2" type="uint32" offset="8"/>
    <field name="client_order_id" id="240" type="ClientOrderId" offset="12" sinceVersion="2"/>
    <field name="account" id="241" type="Account" offset="52" sinceVersion="2"/>
    <field name="short_sale" id="540" type="ShortSale" offset="84" sinceVersion="3"/>
    <field name="capacity" id="541" type="Capacity" offset="85" sinceVersion="3"/>
  </sbe:message>

  <sbe:message name="MoveRequest" id="120" blockLength="0" sinceVersion="2" description="Log in at another gateway; this one serves the session meanwhile"/>

  <sbe:message name="FeedLoginAccepted" id="121" blockLength="6" description="One ChannelInfo per partition follows">
    <field name="heartbeat_interval_ms" id="25" type="uint32" offset="0"/>
    <field name="partition_count" id="27" type="uint16" offset="4"/>
  </sbe:message>

  <sbe:message name="ChannelInfo" id="122" blockLength="2" description="Feed addresses of the replicas of a channel, the leader first">
    <field name="partition" id="6" type="uint16" offset="0"/>
    <group name="addresses" id="43" dimensionType="groupSizeEncoding" blockLength="18">
      <field name="ip_address" id="44" type="IpAddress" offset="0"/>
      <field name="port" id="45" type="uint16" offset="16"/>
    </group>
  </sbe:message>

  <sbe:message name="Subscribed" id="123" blockLength="18" description="A stream starts">
    <field name="next_number" id="46" type="uint64" offset="0"/>
    <field name="partition" id="6" type="uint16" offset="8"/>
    <field name="generation_id" id="222" type="uint64" offset="10" sinceVersion="3"/>
  </sbe:message>

  <sbe:message name="SubscribeRejected" id="124" blockLength="3" description="A stream or snapshot cannot be served">
    <field name="partition" id="6" type="uint16" offset="0"/>
    <field name="reason" id="47" type="SubscribeRejectReason" offset="2"/>
  </sbe:message>

  <sbe:message name="ChannelHeartbeat" id="125" blockLength="11" description="State of an idle channel">
    <field name="next_number" id="46" type="uint64" offset="0"/>
    <field name="partition" id="6" type="uint16" offset="8"/>
    <field name="is_current" id="48" type="Boolean" offset="10"/>
  </sbe:message>

  <sbe:message name="SnapshotInstrument" id="126" blockLength="33" description="Starts one instrument of a snapshot">
    <field name="symbol" id="10" type="Symbol" offset="0"/>
    <field name="tick_size" id="49" type="Price" offset="8"/>
    <field name="lot_size" id="50" type="uint64" offset="16"/>
    <field name="last_sequence" id="51" type="uint64" offset="24"/>
    <field name="phase" id="52" type="TradingPhase" offset="32"/>
  </sbe:message>

  <sbe:message name="SnapshotOrder" id="127" blockLength="33" description="A resting order, in priority order">
    <field name="symbol" id="10" type="Symbol" offset="0"/>
    <field name="reference" id="53" type="uint64" offset="8"/>
    <field name="price" id="18" type="Price" offset="16"/>
    <field name="quantity" id="14" type="uint64" offset="24"/>
    <field name="side" id="15" type="Side" offset="32"/>
  </sbe:message>

  <sbe:message name="SnapshotComplete" id="128" blockLength="18" description="Ends a snapshot">
    <field name="next_number" id="46" type="uint64" offset="0"/>
    <field name="partition" id="6" type="uint16" offset="8"/>
    <field name="generation_id" id="222" type="uint64" offset="10" sinceVersion="3"/>
  </sbe:message>

  <sbe:message name="InstrumentName" id="129" blockLength="8" sinceVersion="3" description="Reply to NameRequest; the name is empty if the node knows none">
    <field name="symbol" id="10" type="Symbol" offset="0"/>
    <data name="name" id="340" type="Text"/>
  </sbe:message>

  <sbe:message name="KillSwitchState" id="130" blockLength="43" sinceVersion="3" description="The firm's kill switches after a KillSwitch or KillSwitchStatusRequest">
    <field name="number" id="35" type="uint64" offset="0"/>
    <field name="timestamp" id="36" type="Timestamp" offset="8"/>
    <field name="symbol" id="10" type="Symbol" offset="16"/>
    <field name="request_id" id="9" type="uint64" offset="24"/>
    <field name="canceled_count" id="203" type="uint64" offset="32"/>
    <field name="is_engaged_by_firm" id="320" type="Boolean" offset="40"/>
    <field name="is_engaged_by_operator" id="321" type="Boolean" offset="41"/>
    <field name="is_engaged_by_group" id="500" type="Boolean" offset="42"/>
  </sbe:message>

  <sbe:message name="FeedAdded" id="131" blockLength="49" description="An order joined the back of its price level">
    <field name="number" id="35" type="uint64" offset="0"/>
    <field name="timestamp" id="36" type="Timestamp" offset="8"/>
    <field name="symbol" id="10" type="Symbol" offset="16"/>
    <field name="sequence" id="37" type="uint64" offset="24"/>
    <field name="price" id="18" type="Price" offset="32"/>
    <field name="quantity" id="14" type="uint64" offset="40"/>
    <field name="side" id="15" type="Side" offset="48"/>
  </sbe:message>

  <sbe:message name="FeedExecuted" id="132" blockLength="56" description="A resting order traded">
    <field name="number" id="35" type="uint64" offset="0"/>
    <field name="timestamp" id="36" type="Timestamp" offset="8"/>
    <field name="symbol" id="10" type="Symbol" offset="16"/>
    <field name="sequence" id="37" type="uint64" offset="24"/>
    <field name="reference" id="53" type="uint64" offset="32"/>
    <field name="price" id="18" type="Price" offset="40"/>
    <field name="quantity" id="14" type="uint64" offset="48"/>
  </sbe:message>

  <sbe:message name="FeedReduced" id="133" blockLength="56" description="A resting order kept its priority with a new open quantity">
    <field name="number" id="35" type="uint64" offset="0"/>
    <field name="timestamp" id="36" type="Timestamp" offset="8"/>
    <field name="symbol" id="10" type="Symbol" offset="16"/>
    <field name="sequence" id="37" type="uint64" offset="24"/>
    <field name="reference" id="53" type="uint64" offset="32"/>
    <field name="open_quantity" id="38" type="uint64" offset="40"/>
    <field name="canceled_quantity" id="40" type="uint64" offset="48"/>
  </sbe:message>

  <sbe:message name="FeedReplaced" id="134" blockLength="56" description="A resting order left, and a new one joined its side">
    <field name="number" id="35" type="uint64" offset="0"/>
    <field name="timestamp" id="36" type="Timestamp" offset="8"/>
    <field name="symbol" id="10" type="Symbol" offset="16"/>
    <field name="sequence" id="37" type="uint64" offset="24"/>
    <field name="reference" id="53" type="uint64" offset="32"/>
    <field name="price" id="18" type="Price" offset="40"/>
    <field name="quantity" id="14" type="uint64" offset="48"/>
  </sbe:message>

  <sbe:message name="FeedDeleted" id="135" blockLength="40" description="A resting order left the book">
    <field name="number" id="35" type="uint64" offset="0"/>
    <field name="timestamp" id="36" type="Timestamp" offset="8"/>
    <field name="symbol" id="10" type="Symbol" offset="16"/>
    <field name="sequence" id="37" type="uint64" offset="24"/>
    <field name="reference" id="53" type="uint64" offset="32"/>
  </sbe:message>

  <sbe:message name="FeedUnchanged" id="136" blockLength="32" description="The event did not change the visible book">
    <field name="number" id="35" type="uint64" offset="0"/>
    <field name="timestamp" id="36" type="Timestamp" offset="8"/>
    <field name="symbol" id="10" type="Symbol" offset="16"/>
    <field name="sequence" id="37" type="uint64" offset="24"/>
  </sbe:message>

  <sbe:message name="FeedPhaseChanged" id="137" blockLength="33" description="The instrument entered a trading phase">
    <field name="number" id="35" type="uint64" offset="0"/>
    <field name="timestamp" id="36" type="Timestamp" offset="8"/>
    <field name="symbol" id="10" type="Symbol" offset="16"/>
    <field name="sequence" id="37" type="uint64" offset="24"/>
    <field name="phase" id="52" type="TradingPhase" offset="32"/>
  </sbe:message>

  <sbe:message name="FeedImbalance" id="138" blockLength="58" description="Indicative result of an auction; price 0 means no cross">
    <field name="number" id="35" type="uint64" offset="0"/>
    <field name="timestamp" id="36" type="Timestamp" offset="8"/>
    <field name="symbol" id="10" type="Symbol" offset="16"/>
    <field name="sequence" id="37" type="uint64" offset="24"/>
    <field name="price" id="18" type="Price" offset="32"/>
    <field name="paired_quantity" id="59" type="uint64" offset="40"/>
    <field name="imbalance_quantity" id="60" type="uint64" offset="48"/>
    <field name="imbalance_side" id="61" type="OptionalSide" offset="56"/>
    <field name="auction" id="62" type="Auction" offset="57"/>
  </sbe:message>

  <sbe:message name="FeedAuctionExecuted" id="139" blockLength="57" description="A resting order traded in an uncross">
    <field name="number" id="35" type="uint64" offset="0"/>
    <field name="timestamp" id="36" type="Timestamp" offset="8"/>
    <field name="symbol" id="10" type="Symbol" offset="16"/>
    <field name="sequence" id="37" type="uint64" offset="24"/>
    <field name="reference" id="53" type="uint64" offset="32"/>
    <field name="price" id="18" type="Price" offset="40"/>
    <field name="quantity" id="14" type="uint64" offset="48"/>
    <field name="side" id="15" type="Side" offset="56"/>
  </sbe:message>

  <sbe:message name="FeedUncrossed" id="140" blockLength="49" description="Price and volume of an uncross">
    <field name="number" id="35" type="uint64" offset="0"/>
    <field name="timestamp" id="36" type="Timestamp" offset="8"/>
    <field name="symbol" id="10" type="Symbol" offset="16"/>
    <field name="sequence" id="37" type="uint64" offset="24"/>
    <field name="price" id="18" type="Price" offset="32"/>
    <field name="quantity" id="14" type="uint64" offset="40"/>
    <field name="auction" id="62" type="Auction" offset="48"/>
  </sbe:message>

  <sbe:message name="FeedDayEnded" id="141" blockLength="40" description="The trading day of the instrument ended">
    <field name="number" id="35" type="uint64" offset="0"/>
    <field name="timestamp" id="36" type="Timestamp" offset="8"/>
    <field name="symbol" id="10" type="Symbol" offset="16"/>
    <field name="sequence" id="37" type="uint64" offset="24"/>
    <field name="closing_price" id="63" type="OptionalPrice" offset="32"/>
  </sbe:message>

  <sbe:message name="FeedTradeBroken" id="142" blockLength="40" sinceVersion="2" description="The operator has broken a trade of this day">
    <field name="number" id="35" type="uint64" offset="0"/>
    <field name="timestamp" id="36" type="Timestamp" offset="8"/>
    <field name="symbol" id="10" type="Symbol" offset="16"/>
    <field name="sequence" id="37" type="uint64" offset="24"/>
    <field name="trade_sequence" id="242" type="uint64" offset="32"/>
  </sbe:message>

  <sbe:message name="MassQuoteApplied" id="143" blockLength="48" sinceVersion="3" description="Report: a mass quote is in effect, apart from its rejected sides">
    <field name="number" id="35" type="uint64" offset="0"/>
    <field name="timestamp" id="36" type="Timestamp" offset="8"/>
    <field name="symbol" id="10" type="Symbol" offset="16"/>
    <field name="request_id" id="9" type="uint64" offset="24"/>
    <field name="first_feed_number" id="416" type="uint64" offset="32"/>
    <field name="feed_message_count" id="417" type="uint32" offset="40"/>
    <field name="entry_count" id="418" type="uint16" offset="44"/>
    <field name="rejected_count" id="419" type="uint16" offset="46"/>
  </sbe:message>

  <sbe:message name="QuoteRejected" id="144" blockLength="37" sinceVersion="3" description="Report: one side of an entry is invalid, and has no quote now">
    <field name="number" id="35" type="uint64" offset="0"/>
    <field name="timestamp" id="36" type="Timestamp" offset="8"/>
    <field name="symbol" id="10" type="Symbol" offset="16"/>
    <field name="quote_request_id" id="420" type="uint64" offset="24"/>
    <field name="entry_index" id="421" type="uint16" offset="32"/>
    <field name="side" id="15" type="Side" offset="34"/>
    <field name="reason" id="31" type="RejectReason" offset="35"/>
    <field name="is_retryable" id="422" type="Boolean" offset="36" sinceVersion="3"/>
  </sbe:message>

  <sbe:message name="QuoteProtectionState" id="145" blockLength="62" sinceVersion="3" description="Report: the firm's quote protection in a product, after a request or a trigger">
    <field name="number" id="35" type="uint64" offset="0"/>
    <field name="timestamp" id="36" type="Timestamp" offset="8"/>
    <field name="symbol" id="10" type="Symbol" offset="16"/>
    <field name="request_id" id="9" type="OptionalRequestId" offset="24"/>
    <field name="trigger_id" id="415" type="uint64" offset="32"/>
    <field name="max_quantity" id="411" type="uint64" offset="40"/>
    <field name="max_notional" id="412" type="uint64" offset="48"/>
    <field name="max_fill_count" id="413" type="uint32" offset="56"/>
    <field name="window_ms" id="414" type="uint16" offset="60"/>
  </sbe:message>
  <sbe:message name="RiskState" id="160" blockLength="143" sinceVersion="3" description="The switches, limits and exposure of a firm or a risk group in one partition">
    <field name="number" id="35" type="uint64" offset="0"/>
    <field name="timestamp" id="36" type="Timestamp" offset="8"/>
    <field name="symbol" id="10" type="Symbol" offset="16"/>
    <field name="request_id" id="9" type="uint64" offset="24"/>
    <field name="max_order_quantity" id="503" type="uint64" offset="32"/>
    <field name="max_order_notional" id="504" type="uint64" offset="40"/>
    <field name="max_open_orders" id="505" type="uint64" offset="48"/>
    <field name="max_traded_notional" id="506" type="uint64" offset="56"/>
    <field name="traded_value" id="507" type="Price" offset="64"/>
    <field name="open_value" id="508" type="Price" offset="72"/>
    <field name="granted_value" id="509" type="Price" offset="80"/>
    <field name="risk_group" id="501" type="uint32" offset="88"/>
    <field name="is_engaged_by_firm" id="320" type="Boolean" offset="92"/>
    <field name="is_engaged_by_operator" id="321" type="Boolean" offset="93"/>
    <field name="is_engaged_by_group" id="500" type="Boolean" offset="94"/>
    <field name="traded_excess" id="510" type="Excess" offset="95" sinceVersion="3"/>
    <field name="open_excess" id="511" type="Excess" offset="111" sinceVersion="3"/>
    <field name="granted_excess" id="512" type="Excess" offset="127" sinceVersion="3"/>
  </sbe:message>
  <sbe:message name="DropCopySkipped" id="161" blockLength="18" sinceVersion="3" description="The next reports of a drop copy channel belong to other risk groups">
    <field name="number" id="35" type="uint64" offset="0"/>
    <field name="count" id="21" type="uint64" offset="8"/>
    <field name="partition" id="6" type="uint16" offset="16"/>
  </sbe:message>
  <sbe:message name="AcceptedWithTerms" id="162" blockLength="96" sinceVersion="3" description="Report: takes the place of Accepted for an order with further terms">
    <field name="number" id="35" type="uint64" offset="0"/>
    <field name="timestamp" id="36" type="Timestamp" offset="8"/>
    <field name="symbol" id="10" type="Symbol" offset="16"/>
    <field name="sequence" id="37" type="uint64" offset="24"/>
    <field name="request_id" id="9" type="uint64" offset="32"/>
    <field name="order_id" id="12" type="uint64" offset="40"/>
    <field name="price" id="13" type="OptionalPrice" offset="48"/>
    <field name="quantity" id="14" type="uint64" offset="56"/>
    <field name="side" id="15" type="Side" offset="64"/>
    <field name="time_in_force" id="16" type="TimeInForce" offset="65"/>
    <field name="display_quantity" id="54" type="uint32" offset="66"/>
    <field name="is_post_only" id="55" type="Boolean" offset="70"/>
    <field name="self_trade_prevention" id="56" type="SelfTradePrevention" offset="71"/>
    <field name="stop_price" id="542" type="Price" offset="72"/>
    <field name="min_quantity" id="543" type="uint32" offset="80"/>
    <field name="self_trade_group" id="544" type="uint32" offset="84"/>
    <field name="account_number" id="545" type="uint32" offset="88"/>
    <field name="short_sale" id="540" type="ShortSale" offset="92"/>
    <field name="capacity" id="541" type="Capacity" offset="93"/>
    <field name="expire_date" id="546" type="Date" offset="94"/>
  </sbe:message>
  <sbe:message name="Triggered" id="163" blockLength="49" sinceVersion="3" description="Report: a stop order has become an incoming market or limit order">
    <field name="number" id="35" type="uint64" offset="0"/>
    <field name="timestamp" id="36" type="Timestamp" offset="8"/>
    <field name="symbol" id="10" type="Symbol" offset="16"/>
    <field name="sequence" id="37" type="uint64" offset="24"/>
    <field name="order_id" id="12" type="uint64" offset="32"/>
    <field name="open_quantity" id="38" type="uint64" offset="40"/>
    <field name="side" id="15" type="Side" offset="48"/>
  </sbe:message>
  <sbe:message name="TradePageComplete" id="164" blockLength="28" sinceVersion="3" description="Ends the reply to a TradePageRequest">
    <field name="cursor" id="547" type="uint64" offset="0"/>
    <field name="generation_id" id="222" type="uint64" offset="8"/>
    <field name="day_number" id="548" type="uint32" offset="16"/>
    <field name="current_day_number" id="549" type="uint32" offset="20"/>
    <field name="partition" id="6" type="uint16" offset="24"/>
    <field name="is_last" id="550" type="Boolean" offset="26"/>
    <field name="has_day_ended" id="551" type="Boolean" offset="27"/>
  </sbe:message>
</sbe:messageSchema>
